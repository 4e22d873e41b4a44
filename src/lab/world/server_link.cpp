#include "lab/world/server_link.h"

namespace holdfast::inline lab {
namespace {

constexpr Duration kServerQueue = 50ms;

enum Label : std::uint8_t { kOut, kIn, kCore, kFaults };

LossSpec own_loss(const World& world, Party server) {
  return server.is_encoder() ? world.scenario().encoder_link.loss : LossSpec{};
}

double own_mbps(const World& world, Party server) {
  Random draws = world.random(World::Stream::kLink, server);
  return server.is_encoder() ? world.scenario().encoder_link.mbps.draw(draws)
                             : world.relay(RelayId{server.index}).egress_mbps;
}

}  // namespace

ServerLink::ServerLink(const World& world, Party server)
    : world_(world),
      self_(server),
      mbps_(own_mbps(world, server)),
      out_(kServerQueue),
      in_(kServerQueue),
      out_loss_(own_loss(world, server), world.random(World::Stream::kLink, server).fork(kOut)),
      in_loss_(own_loss(world, server), world.random(World::Stream::kLink, server).fork(kIn)),
      core_(world.random(World::Stream::kLink, server).fork(kCore)),
      faults_(world.random(World::Stream::kLink, server).fork(kFaults)) {}

bool ServerLink::is_beyond_uplink(Party other) const {
  if (!uplink_) return false;
  if (other.is_encoder()) return true;
  const std::uint32_t site =
      other.is_server() ? world_.relay(RelayId{other.index}).site : world_.viewers()[other.index].home_site;
  return site != world_.relay(RelayId{self_.index}).site;
}

Arrivals ServerLink::send(TrueTime now, PacketShape packet, Party to) {
  const double mbps = faults_.rate(now, mbps_);
  std::optional<TrueTime> leaves = machine_ != nullptr ? machine_->send(now, packet.wire_bytes, mbps)
                                                       : out_.pass(now, packet.wire_bytes, mbps);
  if (leaves && is_beyond_uplink(to)) {
    const Duration own_queue = *leaves - now;
    leaves = uplink_->out.pass(now, packet.wire_bytes, uplink_->mbps);
    if (leaves) *leaves += own_queue;
  }
  if (!leaves) return {};
  if (to.is_server() && (out_loss_.loses(*leaves) || core_.unit() < world_.core_loss(self_, to))) return {};
  return faults_.quiet(now) ? Arrivals(*leaves) : faults_.filter(now, Direction::kOut, to, Arrivals(*leaves));
}

Arrivals ServerLink::receive(TrueTime now, PacketShape packet, Party from) {
  std::optional<TrueTime> arrives = now;
  if (is_beyond_uplink(from)) arrives = uplink_->in.pass(now, packet.wire_bytes, uplink_->mbps);
  if (arrives && machine_ != nullptr) {
    const Duration earlier_queue = *arrives - now;
    arrives = machine_->receive(now, packet.wire_bytes, mbps_);
    if (arrives) *arrives += earlier_queue;
  } else if (self_.is_encoder()) {
    arrives = in_.pass(now, packet.wire_bytes, mbps_);
  }
  if (!arrives || (self_.is_encoder() && in_loss_.loses(*arrives))) return {};
  return faults_.quiet(now) ? Arrivals(*arrives)
                            : faults_.filter(now, Direction::kIn, from, Arrivals(*arrives));
}

}  // namespace holdfast::inline lab
