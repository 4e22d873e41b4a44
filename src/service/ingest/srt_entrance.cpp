#include "service/ingest/srt_entrance.h"

#include <future>
#include <list>

#include "transport/net/thread_start.h"

namespace holdfast::inline service {
namespace {

tl::expected<std::string, SrtPort::Refusal> screen(const Reception& reception, std::string_view stream_id) {
  const std::optional<CalledName> called = parse_called_name(stream_id);
  if (!called) return tl::unexpected(SrtPort::Refusal::kUnknown);
  const std::optional<Reception::Refusal> refusal = reception.screen(called->lecture);
  if (!refusal) return reception.key_of(called->lecture);
  return tl::unexpected(refusal == Reception::Refusal::kEnded          ? SrtPort::Refusal::kOver
                        : refusal == Reception::Refusal::kTooManyCalls ? SrtPort::Refusal::kBusy
                                                                       : SrtPort::Refusal::kTaken);
}

std::unique_ptr<SrtPort> open_port(const HostPort& listen, const Reception& reception,
                                   const ServedCalls& former) {
  auto port = SrtPort::open({.place = listen}, std::bind_front(screen, std::cref(reception)), former);
  if (!port) throw std::runtime_error("ingest.listen = " + format_host_port(listen) + ": " + port.error());
  return *std::move(port);
}

}  // namespace

SrtEntrance::SrtEntrance(const HostPort& listen, Reception& reception, const ServedCalls& former)
    : reception_(reception), port_(open_port(listen, reception, former)) {}

void SrtEntrance::serve(const std::stop_token& stop, const SrtPort::Caller& caller) {
  const auto [lecture, kind] = parse_called_name(caller.stream_id).value_or(CalledName{});
  log_call(lecture, "comes from " + format_ip(caller.peer) + ", with a latency of " +
                        std::to_string(caller.latency_ms) + " ms");
  LectureFeed feed(reception_, lecture, caller.peer, kind, caller.latency_ms);
  SrtCall call(caller.socket, caller.peer, std::bind_front(log_call, lecture));
  feed.pass_on_all(stop, call);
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
