#include "lab/world/viewer_link.h"

namespace holdfast::inline lab {
namespace {

enum Label : std::uint8_t { kShape, kDown, kUp, kFaults, kLoss, kJitter, kPackets };

Random stream_of(const World& world, std::uint32_t viewer, Label label) {
  return world.random(World::Stream::kLink, Party::viewer(viewer)).fork(label);
}

}  // namespace

SharedLink::SharedLink(const GroupPlan& plan) : mbps_(plan.mbps), queue_(plan.queue), faults_(Random(0)) {}

ViewerLink::HalfLink::HalfLink(const LinkSpec& link, const DirectionSpec& spec, double rate_mbps,
                               Random shape, Random own)
    : mbps(rate_mbps),
      queue(from_milliseconds(spec.queue_ms.draw(own))),
      loss(spec.loss, own.fork(kLoss)),
      jitter(link.jitter, shape, own.fork(kJitter)),
      packets(own.fork(kPackets)) {}

ViewerLink::ViewerLink(const World& world, std::uint32_t viewer)
    : world_(world),
      plan_(world.viewers()[viewer]),
      down_(world.scenario().links[plan_.link], world.scenario().links[plan_.link].down, plan_.down_mbps,
            stream_of(world, viewer, kShape), stream_of(world, viewer, kDown)),
      up_(world.scenario().links[plan_.link], world.scenario().links[plan_.link].up, plan_.up_mbps,
          stream_of(world, viewer, kShape), stream_of(world, viewer, kUp)),
      faults_(stream_of(world, viewer, kFaults)) {
  const LinkSpec& spec = world.scenario().links[plan_.link];
  Random draws = stream_of(world, viewer, kPackets);
  reorder_chance_ = spec.reorder_pct.draw(draws) / 100;
  reorder_delay_ = from_milliseconds(spec.reorder_ms.draw(draws));
  duplicate_chance_ = spec.duplicate_pct.draw(draws) / 100;
  if (spec.udp_mbps > 0 && spec.udp_queue_ms > 0) {
    udp_shaper_.emplace(from_milliseconds(spec.udp_queue_ms));
  } else if (spec.udp_mbps > 0) {
    // As in nftables, a second's bytes may pass at once.
    udp_policer_.emplace(spec.udp_mbps * 1e6 / 8, spec.udp_mbps * 1e6 / 8);
  }
}

// When the packet goes on, or nothing if a break drops it. A break holds as much as the link's queue does,
// and that goes on at the link's rate.
std::optional<TrueTime> ViewerLink::meet_breaks(HalfLink& half, TrueTime entered, TrueTime now,
                                                Duration sending) const {
  for (const BreakPlan& each : plan_.breaks) {
    if (now < each.first) continue;
    const Duration into = (now - each.first) % each.every;
    if (into >= each.length) continue;
    if (each.effect == Effect::kDrop) return std::nullopt;
    half.hold_ends = std::max(half.hold_ends, now - into + each.length);
  }
  half.backlog_ends = std::max(half.backlog_ends, half.hold_ends);
  if (half.backlog_ends <= now) return now;
  const Duration ahead = half.backlog_ends - std::max(entered, half.hold_ends);
  if (ahead > Duration{} && ahead + sending > half.queue.depth()) return std::nullopt;
  return half.backlog_ends += sending;
}

Arrivals ViewerLink::pass(HalfLink& half, Direction way, TrueTime now, PacketShape packet, RelayId relay) {
  if (!packet.tcp && (plan_.udp_blocked || packet.wire_bytes > plan_.mtu_bytes)) return {};
  if (!packet.tcp && way == Direction::kIn && udp_policer_ &&
      !udp_policer_->try_spend(Instant{now}, static_cast<double>(packet.wire_bytes)))
    return {};
  std::optional<TrueTime> shaped = now;
  if (!packet.tcp && way == Direction::kIn && udp_shaper_)
    shaped = udp_shaper_->pass(now, packet.wire_bytes, world_.scenario().links[plan_.link].udp_mbps);
  if (!shaped) return {};
  const bool quiet = faults_.quiet(now);
  const double mbps = quiet || way == Direction::kOut ? half.mbps : faults_.rate(now, half.mbps);
  // A packet that is then lost has still used the link.
  std::optional<TrueTime> leaves = half.queue.pass(now, packet.wire_bytes, mbps);
  if (leaves && !plan_.breaks.empty()) {
    leaves =
        meet_breaks(half, now, *leaves, from_seconds(static_cast<double>(packet.wire_bytes) * 8e-6 / mbps));
  }
  if (!leaves || half.loss.loses(*leaves)) return {};
  const double core_loss = world_.core_loss(plan_, relay);
  if (core_loss > 0 && half.packets.unit() < core_loss) return {};

  const Duration bloat = quiet ? Duration{} : faults_.bloat(now, way);
  TrueTime at = half.last_arrival = std::max(half.last_arrival, *leaves + half.jitter.at(*leaves) + bloat);
  at += *shaped - now;
  if (reorder_chance_ > 0 && half.packets.unit() < reorder_chance_) at += reorder_delay_;
  Arrivals arrivals(at);
  if (duplicate_chance_ > 0 && half.packets.unit() < duplicate_chance_) arrivals.add(at);
  return quiet ? arrivals : faults_.filter(now, way, Party::relay(relay), arrivals);
}

}  // namespace holdfast::inline lab
