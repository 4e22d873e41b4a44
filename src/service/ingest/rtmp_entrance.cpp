#include "service/ingest/rtmp_entrance.h"

#include <list>

#include "service/server/log.h"
#include "transport/http/message.h"
#include "transport/net/clock.h"
#include "transport/rtmp/rtmp_remuxer.h"
#include "transport/rtmp/rtmp_session.h"

namespace holdfast::inline service {
namespace {

constexpr Duration kTimeToShowAKey = 10s;
constexpr std::size_t kReadBytes = 16 << 10;

class RtmpCall {
 public:
  RtmpCall(TcpCall connection, Reception& reception)
      : connection_(std::move(connection)), reception_(reception) {}

  [[nodiscard]] bool is_over() const { return is_over_; }
  [[nodiscard]] bool is_stranger() const {
    return is_stranger_ && !thread_.get_stop_token().stop_requested();
  }
  [[nodiscard]] Address host() const { return {connection_.peer().ip, 0}; }
  void hang_up() { thread_.request_stop(); }

 private:
  void admit(const RtmpSession::Target& target) {
    const HttpRequest url{.target = "/?" + target.query};
    const auto called = reception_.admit(target.path, url.query(url.query("key").empty() ? "pass" : "key"));
    if (!called) throw CallError(called.error());
    is_stranger_ = false;
    log_call(called->lecture, "comes from " + format_ip(host()) + ", by RTMP");
    feed_.emplace(reception_, called->lecture, connection_.peer(), called->kind);
    session_.accept();
  }

  void converse(const std::stop_token& stop) {
    const Instant deadline = monotonic_now() + kTimeToShowAKey;
    Bytes buffer(kReadBytes);
    while (!stop.stop_requested() && connection_.write(session_.take_replies())) {
      const std::optional<std::size_t> bytes = connection_.read(buffer);
      if (!bytes) return;
      const Instant now = monotonic_now();
      session_.put(ByteView(buffer).first(*bytes));
      while (const std::optional<RtmpMessage> message = session_.take()) remuxer_.put(now, *message);
      if (feed_) {
        if (const auto refusal = feed_->pass_on_packets(remuxer_.take(now)))
          throw CallError(std::string(Reception::explain(*refusal)));
      } else if (session_.target()) {
        admit(*session_.target());
      } else if (now > deadline) {
        return;
      }
    }
  }

  void run(const std::stop_token& stop) {
    try {
      converse(stop);
      if (feed_ && !session_.has_said_goodbye()) feed_->note_break();
    } catch (const CallError& error) {
      session_.refuse(error.what());
      connection_.write(session_.take_replies());
      feed_ ? feed_->end_for(error.what()) : log_refused_call(host(), "RTMP", error.what());
    }
    feed_.reset();
    is_over_ = true;
  }

  TcpCall connection_;
  Reception& reception_;
  RtmpSession session_;
  RtmpRemuxer remuxer_;
  std::optional<LectureFeed> feed_;
  std::atomic<bool> is_stranger_ = true;
  std::atomic<bool> is_over_ = false;
  std::jthread thread_{[this](const std::stop_token& stop) { run(stop); }};
};

void limit_strangers(std::list<RtmpCall>& calls) {
  if (std::cmp_less_equal(std::ranges::count_if(calls, &RtmpCall::is_stranger), RtmpEntrance::kMostStrangers))
    return;
  std::map<Address, std::vector<RtmpCall*>> by_host;
  for (RtmpCall& call : calls) {
    if (call.is_stranger()) by_host[call.host()].push_back(&call);
  }
  const auto most =
      std::ranges::max_element(by_host, {}, [](const auto& each) { return each.second.size(); });
  if (most != by_host.end()) most->second.front()->hang_up();
}

}  // namespace

RtmpEntrance::RtmpEntrance(const Address& listen, HttpsIdentity identity, Reception& reception)
    : reception_(reception), port_(listen) {
  set_identity(std::move(identity));
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

void RtmpEntrance::run(const std::stop_token& stop) {
  std::list<RtmpCall> calls;
  while (!stop.stop_requested()) {
    calls.remove_if(std::mem_fn(&RtmpCall::is_over));
    if (std::optional<TcpCall> call = port_.accept(identity_.get()))
      calls.emplace_back(*std::move(call), reception_);
    limit_strangers(calls);
  }
  for (RtmpCall& call : calls) call.hang_up();
}

}  // namespace holdfast::inline service
