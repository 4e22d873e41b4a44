#pragma once

#include <atomic>
#include <mutex>
#include <span>

#include "lab/swarm/standstill.h"
#include "lab/swarm/viewer_time.h"
#include "lab/world/server_link.h"

namespace holdfast::inline lab {

// The world's side of a real server's network port. Any thread may call it.
class ServerGate {
 public:
  ServerGate(const World& world, Party server) : link_(world, server) {}

  void apply(const Fault& fault) {
    const std::scoped_lock lock(mutex_);
    link_.apply(fault);
    calm_from_ = std::max(calm_from_.load(), fault.until);
    if (fault.kind == Disruption::kPause || fault.kind == Disruption::kStall) pause_.extend(fault);
  }

  Arrivals send(TrueTime now, PacketShape packet, Party to) {
    const std::scoped_lock lock(mutex_);
    return pass(now, packet, to);
  }

  // For packets that were sent together.
  void send(TrueTime now, std::span<const PacketShape> packets, Party to, std::span<Arrivals> arrivals) {
    const std::scoped_lock lock(mutex_);
    for (std::size_t at = 0; at < packets.size(); ++at) arrivals[at] = pass(now, packets[at], to);
  }

  // A stopped process's socket would hold megabytes, which is kinder than a `pause` allows.
  Arrivals receive(TrueTime now, PacketShape packet, Party from) {
    if (!from.is_server() && now >= calm_from_.load()) return Arrivals(now);
    const std::scoped_lock lock(mutex_);
    const Arrivals arrivals = link_.receive(now, packet, from);
    return arrivals.empty() || pause_.takes(*arrivals.begin(), packet.wire_bytes) ? arrivals : Arrivals();
  }

 private:
  // Threads come with packets that were sent some time ago, and so out of order. Each packet joins the queue
  // as it stands, and has its wait counted from when it was sent. But it takes no time in which the link was
  // full of others, and what a fault holds is let go no sooner.
  Arrivals pass(TrueTime sent_at, PacketShape packet, Party to) {
    latest_ = std::max(latest_, sent_at);
    Arrivals arrivals = link_.send(latest_, packet, to);
    if (arrivals.empty() || latest_ < calm_from_.load()) return arrivals;
    if (*arrivals.begin() > latest_ + kModelledTick) full_until_ = *arrivals.begin();
    arrivals.delay(std::clamp(full_until_, sent_at, latest_) - latest_);
    return arrivals;
  }

  std::atomic<TrueTime> calm_from_ = -kForever;  // the end of its last fault
  alignas(64) std::mutex mutex_;
  TrueTime latest_ = -kForever;
  TrueTime full_until_ = -kForever;  // the end of the last queue of over a tick
  ServerLink link_;
  Standstill pause_;
};

}  // namespace holdfast::inline lab
