#pragma once

#include <memory>

#include "lab/world/machine.h"
#include "lab/world/viewer_link.h"

namespace holdfast::inline lab {

// What the relays of one site share toward the rest of the world. They must run on one thread.
struct SiteUplink {
  explicit SiteUplink(const UplinkSpec& spec)
      : mbps(spec.mbps), out(from_milliseconds(spec.queue_ms)), in(from_milliseconds(spec.queue_ms)) {}

  double mbps;
  Bottleneck out;
  Bottleneck in;
};

// One server's place on the network: a relay's egress cap or the encoder's link, and the faults on it.
// A packet between servers meets the sender's send(), World::propagation(), then the receiver's receive().
// It belongs to one thread.
class ServerLink {
 public:
  ServerLink(const World& world, Party server);

  void share(std::shared_ptr<SiteUplink> uplink) { uplink_ = std::move(uplink); }
  // Its card then stands for this server's own link.
  void run_on(Machine& machine) { machine_ = &machine; }
  // Takes every fault whose target is this server.
  void apply(const Fault& fault) { faults_.apply(fault); }
  // When the packet leaves for a server or a viewer. Toward a server this includes the core's loss.
  Arrivals send(TrueTime now, PacketShape packet, Party to);
  // When the server is handed a packet that reaches it at `now`.
  Arrivals receive(TrueTime now, PacketShape packet, Party from);

 private:
  [[nodiscard]] bool is_beyond_uplink(Party other) const;

  const World& world_;
  Party self_;
  double mbps_;
  Bottleneck out_;
  Bottleneck in_;
  std::shared_ptr<SiteUplink> uplink_;
  Machine* machine_ = nullptr;
  Loss out_loss_;
  Loss in_loss_;
  Random core_;
  PathFaults faults_;
};

}  // namespace holdfast::inline lab
