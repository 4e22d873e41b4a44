#pragma once

#include "core/base/token_bucket.h"
#include "lab/world/path_faults.h"

namespace holdfast::inline lab {

// What a link needs to know of a packet.
struct PacketShape {
  std::size_t wire_bytes = 0;  // with its IP and UDP or TCP headers
  bool tcp = false;            // passes `udp_blocked`, and is cut to fit the MTU

  static constexpr PacketShape udp(std::size_t payload_bytes) {
    return {payload_bytes + kUdpHeaderBytes, false};
  }
};

// The downlink that a group of viewers shares. It comes before each one's own.
class SharedLink {
 public:
  explicit SharedLink(const GroupPlan& plan);

  void apply(const Fault& fault) { faults_.apply(fault); }
  std::optional<TrueTime> pass(TrueTime now, PacketShape packet) {
    return queue_.pass(now, packet.wire_bytes, faults_.quiet(now) ? mbps_ : faults_.rate(now, mbps_));
  }

 private:
  double mbps_;
  Bottleneck queue_;
  PathFaults faults_;
};

// One viewer's link, which sits at the viewer's end of the path: add World::propagation() before down() and
// after up(). In each direction `now` should not fall. It belongs to one thread.
class ViewerLink {
 public:
  ViewerLink(const World& world, std::uint32_t viewer);

  // Takes every fault whose target is this viewer.
  void apply(const Fault& fault) { faults_.apply(fault); }
  Arrivals down(TrueTime now, PacketShape packet, RelayId from) {
    return pass(down_, Direction::kIn, now, packet, from);
  }
  Arrivals up(TrueTime now, PacketShape packet, RelayId to) {
    return pass(up_, Direction::kOut, now, packet, to);
  }
  // A fault may begin while a packet is in the link. So ask again at each time that down() or up() gave: the
  // packet is lost, or comes out then, or is held until a later time at which to ask once more.
  [[nodiscard]] std::optional<TrueTime> come_out(TrueTime at, Direction way, RelayId relay) const {
    return faults_.quiet(at) ? at : faults_.meet_cuts(at, way, Party::relay(relay));
  }
  // No packet that down() is given from now on arrives sooner.
  [[nodiscard]] TrueTime last_arrival() const { return down_.last_arrival; }

 private:
  struct HalfLink {
    HalfLink(const LinkSpec& link, const DirectionSpec& spec, double rate_mbps, Random shape, Random own);

    double mbps;
    Bottleneck queue;
    Loss loss;
    Jitter jitter;
    Random packets;
    TrueTime last_arrival{};
    TrueTime hold_ends{};     // of the last break that held
    TrueTime backlog_ends{};  // of packets that a break held
  };

  Arrivals pass(HalfLink& half, Direction way, TrueTime now, PacketShape packet, RelayId relay);
  std::optional<TrueTime> meet_breaks(HalfLink& half, TrueTime entered, TrueTime now, Duration sending) const;

  const World& world_;
  const ViewerPlan& plan_;
  HalfLink down_;
  HalfLink up_;
  double reorder_chance_ = 0;
  Duration reorder_delay_{};
  double duplicate_chance_ = 0;
  std::optional<TokenBucket> udp_policer_;
  std::optional<Bottleneck> udp_shaper_;
  PathFaults faults_;
};

}  // namespace holdfast::inline lab
