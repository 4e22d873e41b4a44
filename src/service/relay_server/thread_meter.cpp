#include "service/relay_server/thread_meter.h"

#include "service/server/log.h"

namespace holdfast::inline service {

ThreadFigures& ThreadFigures::operator+=(const ThreadFigures& more) {
  busy = std::max(busy, more.busy);
  wire_mbps += more.wire_mbps;
  handshakes += more.handshakes;
  shed_handshakes += more.shed_handshakes;
  unsent_packets += more.unsent_packets;
  return *this;
}

ThreadMeter::ThreadMeter(Instant since, double usual_slowness, double egress_mbps)
    : governor_({.at = since}, 1, usual_slowness, egress_mbps) {}

void ThreadMeter::measure(WorkerPorts& ports, const ThreadLoad& own, const HostState& host) {
  const WebTransportCounters quic = ports.endpoint().counters();
  // A seat's cost includes the pings to its spares. Any more are the door's work, and show no slow host.
  constexpr std::uint64_t kAnswersOfAHandshake = 40;
  const std::uint64_t answers = ports.take_seatless_answers();
  unusual_answers_ += answers - std::min<std::uint64_t>(answers, own.seated);
  const CpuSample sample{.at = monotonic_now(),
                         .idle = ports.loop().idle_time(),
                         .http_cpu = host.websocket_cpu,
                         .sent_bytes = own.sent_bytes,
                         .handshakes = quic.handshakes + unusual_answers_ / kAnswersOfAHandshake,
                         .viewers = own.seated,
                         .stream_cap_mbps = own.seated > 0 ? own.stream_cap_mbps : host.stream_cap_mbps,
                         .has_sound = own.has_sound,
                         .connections = quic.sessions,
                         .core_share = host.core_share,
                         .trunks = own.trunks,
                         .feeds_other_threads = host.has_several_threads};
  // The relay's seats and its link are this thread's in proportion to its viewers, and to their caps.
  const double part = std::min((own.seated + 1.0) / (host.seated + 1.0), 1.0);
  const double dearness = std::min(sample.stream_cap_mbps, host.stream_cap_mbps) > 0
                              ? sample.stream_cap_mbps / host.stream_cap_mbps
                              : 1;
  governor_.add(sample, std::min(static_cast<std::uint32_t>(host.seats * part), governor_.gauge().seats()),
                std::min(part * dearness, 1.0));
  figures_ = {governor_.gauge().busy(), governor_.wire_mbps(), quic.handshakes, quic.shed_handshakes,
              ports.endpoint().udp_counters().unsent_packets};
  log_event(LogLevel::kDebug, "cpu",
            {{"seats", governor_.gauge().seats()},
             {"viewers", sample.viewers},
             {"busy", figures_.busy},
             {"deepest_level", governor_.budget().deepest_level},
             {"sent_bytes", sample.sent_bytes},
             {"handshakes", sample.handshakes},
             {"thread", ports.index()}});
}

}  // namespace holdfast::inline service
