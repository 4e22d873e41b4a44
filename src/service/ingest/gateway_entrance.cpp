#include "service/ingest/gateway_entrance.h"

#include <future>

#include "service/access/secrets.h"
#include "service/server/log.h"
#include "transport/net/clock.h"
#include "transport/net/wait.h"

namespace holdfast::inline service {
namespace {

constexpr Duration kLookPeriod = 200ms;
constexpr Duration kRestartPause = 5s;
// MediaMTX would keep a dead publisher, and refuse its path to the next, for 30 s.
constexpr Duration kLongestSilence = 4500ms;
constexpr Duration kLongestSilenceBesideARival = 2500ms;
// MediaMTX gives a new reader no picture before the next IDR, and asks for one every 2 s.
constexpr Duration kLongestWaitForAKey = 15s;
constexpr std::array<std::uint8_t, 4> kStartOfAPicture{0, 0, 1, 0xe0};

}  // namespace

struct GatewayEntrance::Call {
  MediaMtx::Publisher publisher;
  Instant heard_at;
  std::future<bool> served;
};

GatewayEntrance::GatewayEntrance(IngestSettings settings, Reception& reception)
    : settings_(std::move(settings)),
      reception_(reception),
      password_(make_secret()),
      warden_({.listen = loopback_address(0), .handler = [this](const HttpRequest& request) {
                 return HttpResponse{.status = allows(read_gateway_request(request.body)) ? 200 : 401};
               }}) {
  start();
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

void GatewayEntrance::start() {
  gateway_.emplace(settings_, loopback_address(warden_.port()), password_);
}

void GatewayEntrance::restart(const std::stop_token& stop) try {
  log_event(LogLevel::kError, "MediaMTX has stopped", {{"effect", "it is started again"}});
  start();
} catch (const std::runtime_error& error) {
  log_event(LogLevel::kError, "MediaMTX not started", {{"cause", error.what()}});
  std::ignore = sleep_until(stop, monotonic_now() + kRestartPause);
}

bool GatewayEntrance::allows(const GatewayRequest& request) {
  if (request.action != "publish") return same_secret(request.credential, password_);
  const auto called = reception_.admit(request.path, request.credential);
  // A program may first ask with no key.
  if (!called && !request.credential.empty()) log_refused_call(request.caller, "WHIP", called.error());
  if (!called) return false;
  const Instant now = monotonic_now();
  const std::scoped_lock lock(mutex_);
  std::erase_if(called_at_, [&](const auto& each) { return each.second < now - kLongestSilence; });
  called_at_[request.path] = now;
  return true;
}

bool GatewayEntrance::is_gone(const Call& call) {
  const std::scoped_lock lock(mutex_);
  const auto called = called_at_.find(call.publisher.path);
  const bool has_rival = called != called_at_.end() && called->second > call.heard_at;
  return monotonic_now() - call.heard_at > (has_rival ? kLongestSilenceBesideARival : kLongestSilence);
}

bool GatewayEntrance::serve(const std::stop_token& stop, const MediaMtx::Publisher& publisher,
                            const SrtUrl& url) {
  const auto [lecture, kind] = parse_called_name(publisher.path).value_or(CalledName{});
  log_call(lecture, "comes from " + format_ip(publisher.caller) + ", by WHIP");
  if (!publisher.fault.empty()) {
    log_call(lecture, "is hung up on: " + publisher.fault);
    return false;
  }
  const auto call = SrtCall::dial(url, std::bind_front(log_call, lecture), stop);
  if (!call) return true;
  LectureFeed feed(reception_, lecture, publisher.caller, kind);
  Instant picture_due = monotonic_now() + kLongestWaitForAKey;
  return feed.pass_on_all(stop, **call, [&](ByteView packets) {
    if (!std::ranges::search(packets, kStartOfAPicture).empty()) picture_due = kNever;
    if (monotonic_now() > picture_due) feed.end_for("it sends no IDR picture, though it is asked for one");
  });
}

void GatewayEntrance::run(const std::stop_token& stop) {
  std::map<std::string, Call> calls;  // by their ids
  while (sleep_until(stop, monotonic_now() + kLookPeriod)) {
    if (!gateway_ || gateway_->has_ended()) restart(stop);
    const auto publishers = gateway_ ? gateway_->publishers() : std::nullopt;
    if (!publishers) continue;
    for (const MediaMtx::Publisher& publisher : *publishers) {
      Call& call = calls[publisher.id];
      if (std::exchange(call.publisher, publisher).received_bytes != publisher.received_bytes ||
          !call.served.valid())
        call.heard_at = monotonic_now();
      if (is_gone(call)) gateway_->hang_up_on(publisher);
      if (call.served.valid()) continue;
      call.served = std::async(std::launch::async, &GatewayEntrance::serve, this, stop, publisher,
                               gateway_->url_to_read(publisher));
    }
    for (auto& [id, call] : calls) {
      if (call.served.wait_for(0s) == std::future_status::ready && !call.served.get())
        gateway_->hang_up_on(call.publisher);
    }
    std::erase_if(calls, [](const auto& each) { return !each.second.served.valid(); });
  }
}

}  // namespace holdfast::inline service
