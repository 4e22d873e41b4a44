#pragma once

#include <mutex>

#include "lab/swarm/standstill.h"
#include "lab/world/server_link.h"

namespace holdfast::inline lab {

// The world's side of a real server's network port. Any thread may call it.
class ServerGate {
 public:
  ServerGate(const World& world, Party server) : link_(world, server) {}

  void apply(const Fault& fault) {
    const std::scoped_lock lock(mutex_);
    link_.apply(fault);
    if (fault.kind == Disruption::kPause || fault.kind == Disruption::kStall) pause_.extend(fault);
  }

  Arrivals send(TrueTime now, PacketShape packet, Party to) {
    const std::scoped_lock lock(mutex_);
    return link_.send(now, packet, to);
  }

  // A stopped process's socket would hold megabytes, which is kinder than a `pause` allows.
  Arrivals receive(TrueTime now, PacketShape packet, Party from) {
    const std::scoped_lock lock(mutex_);
    const Arrivals arrivals = link_.receive(now, packet, from);
    return arrivals.empty() || pause_.takes(*arrivals.begin(), packet.wire_bytes) ? arrivals : Arrivals();
  }

 private:
  std::mutex mutex_;
  ServerLink link_;
  Standstill pause_;
};

}  // namespace holdfast::inline lab
