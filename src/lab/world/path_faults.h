#pragma once

#include <vector>

#include "lab/world/channel.h"
#include "lab/world/fault.h"

namespace holdfast::inline lab {

// The faults that act on one party's packets, and what they do to them.
class PathFaults {
 public:
  explicit PathFaults(Random random) : random_(random) {}

  // Kinds that leave packets alone are ignored.
  void apply(const Fault& fault);

  [[nodiscard]] bool quiet(TrueTime now) const { return now >= last_end_; }
  // `mbps`, or less under a `rate`.
  [[nodiscard]] double rate(TrueTime now, double mbps) const;
  // The extra delay of a `bloat`.
  [[nodiscard]] Duration bloat(TrueTime now, Direction way) const;
  // When a packet that is here at `now` goes on, or nothing if an outage, a sleep or a partition drops it.
  [[nodiscard]] std::optional<TrueTime> meet_cuts(TrueTime now, Direction way, Party other) const;
  // Applies outage, sleep, partition, degrade and replay to a packet that is here at `now`.
  Arrivals filter(TrueTime now, Direction way, Party other, const Arrivals& unharmed);

 private:
  TrueTime last_end_{};
  Random random_;
  std::vector<Fault> faults_;
};

}  // namespace holdfast::inline lab
