#include "service/ingest/srt_entrance.h"

#include <future>
#include <list>

#include "transport/net/clock.h"
#include "transport/net/thread_start.h"

namespace holdfast::inline service {
namespace {

constexpr Duration kHandshakeLasts = 1s;

SrtPort::Refusal for_srt(Reception::Refusal refusal) {
  switch (refusal) {
    case Reception::Refusal::kEnded:
      return SrtPort::Refusal::kOver;
    case Reception::Refusal::kTooManyCalls:
      return SrtPort::Refusal::kBusy;
    case Reception::Refusal::kNoRoom:
      return SrtPort::Refusal::kUnknown;
    default:
      return SrtPort::Refusal::kTaken;
  }
}

std::unique_ptr<SrtPort> open_port(const HostPort& listen, SrtPort::Screen screen,
                                   const ServedCalls& former) {
  auto port = SrtPort::open({.place = listen}, std::move(screen), former);
  if (!port) throw std::runtime_error("ingest.listen = " + format_host_port(listen) + ": " + port.error());
  return *std::move(port);
}

}  // namespace

SrtEntrance::SrtEntrance(const HostPort& listen, Reception& reception, const ServedCalls& former)
    : reception_(reception), port_(open_port(listen, std::bind_front(&SrtEntrance::screen, this), former)) {}

tl::expected<std::string, SrtPort::Refusal> SrtEntrance::screen(std::string_view stream_id) {
  const std::optional<CalledName> called = parse_called_name(stream_id);
  std::string key = called ? reception_.key_of(*called) : "";
  if (key.empty()) return tl::unexpected(SrtPort::Refusal::kUnknown);
  if (const std::optional<Reception::Refusal> refusal = reception_.screen(*called))
    return tl::unexpected(for_srt(*refusal));
  if (!called->room) return key;
  const Instant now = monotonic_now();
  const std::scoped_lock lock(mutex_);
  OfferedKey& offered = offered_[*called->room];
  if (offered.key == key || offered.at < now - kHandshakeLasts) offered = {key, now};
  return key;
}

void SrtEntrance::serve(const std::stop_token& stop, const SrtPort::Caller& caller) {
  CalledName called = parse_called_name(caller.stream_id).value_or(CalledName{});
  if (called.room) {
    const std::scoped_lock lock(mutex_);
    called.key = offered_[*called.room].key;
  }
  const auto tell = [&called](const std::string& notice) { log_call(called, notice); };
  tell("comes from " + format_ip(caller.peer) + ", with a latency of " + std::to_string(caller.latency_ms) +
       " ms");
  const std::unique_ptr<CallFeed> feed = open_feed(reception_, called, caller.peer, caller.latency_ms * 1ms);
  SrtCall call(caller.socket, caller.peer, tell);
  feed->pass_on_all(stop, call);
}

void SrtEntrance::run(const std::stop_token& stop) {
  std::list<std::future<void>> calls;
  while (!stop.stop_requested()) {
    calls.remove_if([](const auto& call) { return call.wait_for(0s) == std::future_status::ready; });
    const std::optional<SrtPort::Caller> caller = port_->accept(50ms);
    const auto start = [&] {
      calls.push_back(std::async(std::launch::async, &SrtEntrance::serve, this, stop, *caller));
    };
    if (caller && !try_to_start(start)) {
      log_refused_call(caller->peer, "SRT",
                       std::string(Reception::explain(Reception::Refusal::kTooManyCalls)));
    }
  }
}

}  // namespace holdfast::inline service
