#include "lab/sim/cpu_meter.h"

namespace holdfast::inline lab::sim {

std::optional<CpuBudget> CpuMeter::poll(TrueTime now, Instant own_now, const Host& host) {
  if (now < due_) return std::nullopt;
  if (setting_.gauge_cpu) {
    due_ = now + 100ms;
    return setting_.gauge_cpu(relay_, now, host.status(own_now));
  }
  if (!governor_ && !processor_.is_modelled(now)) return std::nullopt;
  due_ = now + 250ms;
  const RelayStatus status = host.status(own_now);
  const CpuSample sample{.at = Instant{now},
                         .idle = now - processor_.busy(now),
                         .sent_bytes = status.sent_bytes,
                         .handshakes = processor_.handshakes(),
                         .viewers = status.own.members + status.own.guests,
                         .stream_cap_mbps = status.stream_cap_mbps,
                         .has_sound = host.load().has_sound,
                         .connections = status.connections};
  if (!governor_) governor_.emplace(sample, processor_.cores(), 1, setting_.world.relay(relay_).egress_mbps);
  governor_->add(sample, status.capacity.seats);
  return governor_->budget();
}

}  // namespace holdfast::inline lab::sim
