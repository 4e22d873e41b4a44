#include "service/ingest/rtmp_entrance.h"

#include <list>

#include "service/server/log.h"
#include "transport/http/message.h"
#include "transport/net/clock.h"
#include "transport/net/file_limit.h"
#include "transport/net/thread_start.h"
#include "transport/rtmp/rtmp_remuxer.h"
#include "transport/rtmp/rtmp_session.h"

namespace holdfast::inline service {
namespace {

constexpr Duration kTimeToShowAKey = 10s;
constexpr int kWaitMs = 50;
constexpr std::size_t kReadBytes = 16 << 10;

class RtmpCall {
 public:
  RtmpCall(TcpCall connection, Reception& reception)
      : connection_(std::move(connection)), reception_(reception) {}

  [[nodiscard]] bool is_over() const { return is_over_; }
  [[nodiscard]] bool is_stranger() const { return !thread_.joinable() && !is_over_; }
  [[nodiscard]] Address host() const { return {connection_.peer().ip, 0}; }
  [[nodiscard]] std::optional<pollfd> awaited() const { return connection_.awaited(); }
  [[nodiscard]] bool is_late(Instant now) const { return now - came_at_ > kTimeToShowAKey; }
  void hang_up() {
    if (thread_.joinable()) {
      thread_.request_stop();
    } else {
      is_over_ = true;
    }
  }

  // One step with a stranger, on the entrance's thread.
  void hear_out() try {
    if (!take_some(monotonic_now()) || !connection_.write(session_.take_replies())) return hang_up();
    if (!session_.target()) return;
    const HttpRequest url{.target = "/?" + session_.target()->query};
    const auto called =
        reception_.admit(session_.target()->path, url.query(url.query("key").empty() ? "pass" : "key"));
    if (!called) throw CallError(called.error());
    if (!try_to_start([&] {
          thread_ = std::jthread([this, name = *called](const std::stop_token& stop) { serve(stop, name); });
        }))
      throw CallError(std::string(Reception::explain(Reception::Refusal::kTooManyCalls)));
  } catch (const CallError& error) {
    refuse(error);
    log_refused_call(host(), "RTMP", error.what());
    hang_up();
  }

 private:
  // False once the call has ended.
  bool take_some(Instant now) {
    thread_local Bytes buffer(kReadBytes);
    const std::optional<std::size_t> bytes = connection_.read(buffer);
    if (!bytes) return false;
    session_.put(ByteView(buffer).first(*bytes));
    while (const std::optional<RtmpMessage> message = session_.take()) remuxer_.put(now, *message);
    return true;
  }

  void refuse(const CallError& error) {
    session_.refuse(error.what());
    connection_.write(session_.take_replies());
  }

  void pass_on_all(const std::stop_token& stop, CallFeed& feed) try {
    session_.accept();
    while (!stop.stop_requested() && connection_.write(session_.take_replies())) {
      if (std::optional<pollfd> awaited = connection_.awaited()) poll(&*awaited, 1, kWaitMs);
      const Instant now = monotonic_now();
      if (!take_some(now)) break;
      if (const auto refusal = feed.pass_on_packets(remuxer_.take(now)))
        throw CallError(std::string(Reception::explain(*refusal)));
    }
    if (!session_.has_said_goodbye()) feed.note_end(/*has_hung_up=*/false);
  } catch (const CallError& error) {
    refuse(error);
    feed.end_for(error.what());
  }

  void serve(const std::stop_token& stop, const CalledName& called) {
    log_call(called, "comes from " + format_ip(host()) + ", by RTMP");
    pass_on_all(stop, *open_feed(reception_, called, connection_.peer()));
    is_over_ = true;
  }

  TcpCall connection_;
  Reception& reception_;
  Instant came_at_ = monotonic_now();
  RtmpSession session_;
  RtmpRemuxer remuxer_;
  std::atomic<bool> is_over_ = false;
  std::jthread thread_;
};

void limit_strangers(std::list<RtmpCall>& calls, std::size_t most_strangers) {
  if (std::cmp_less_equal(std::ranges::count_if(calls, &RtmpCall::is_stranger), most_strangers)) return;
  note_reached(HostLimit::kConnections);
  std::map<Address, std::vector<RtmpCall*>> by_host;
  for (RtmpCall& call : calls) {
    if (call.is_stranger()) by_host[call.host()].push_back(&call);
  }
  const auto most =
      std::ranges::max_element(by_host, {}, [](const auto& each) { return each.second.size(); });
  most->second.front()->hang_up();
}

// Waits a moment for any of them, or for a new call.
void hear_strangers(std::list<RtmpCall>& calls, const TcpPort& port) {
  std::vector<RtmpCall*> strangers;
  std::vector<pollfd> awaited;
  int wait_ms = kWaitMs;
  for (RtmpCall& call : calls) {
    if (!call.is_stranger()) continue;
    strangers.push_back(&call);
    awaited.push_back(call.awaited().value_or(pollfd{.fd = -1}));
    if (!call.awaited()) wait_ms = 0;
  }
  awaited.push_back(port.awaited());
  poll(awaited.data(), awaited.size(), wait_ms);
  const Instant now = monotonic_now();
  for (std::size_t i = 0; i < strangers.size(); ++i) {
    if (awaited[i].fd < 0 || awaited[i].revents != 0) strangers[i]->hear_out();
    if (strangers[i]->is_stranger() && strangers[i]->is_late(now)) strangers[i]->hang_up();
  }
}

}  // namespace

RtmpEntrance::RtmpEntrance(const Address& listen, HttpsIdentity identity, Reception& reception)
    : reception_(reception), port_(listen) {
  set_identity(std::move(identity));
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

void RtmpEntrance::run(const std::stop_token& stop) {
  // They must leave files for the calls, and there may be two such ports.
  const std::size_t most_strangers = std::min(kMostStrangers, raise_file_limit() / 8);
  std::list<RtmpCall> calls;
  while (!stop.stop_requested()) {
    calls.remove_if(std::mem_fn(&RtmpCall::is_over));
    hear_strangers(calls, port_);
    if (std::optional<TcpCall> call = port_.accept(identity_.get()))
      calls.emplace_back(*std::move(call), reception_);
    limit_strangers(calls, most_strangers);
  }
  for (RtmpCall& call : calls) call.hang_up();
}

}  // namespace holdfast::inline service
