#pragma once

#include <span>

#include "core/base/census.h"

namespace holdfast::inline core {

class Seat;

// Counts a relay's own viewers. One that falls silent has stalled, and stays in the count as a guest. But if
// the silence may be the relay's fault, the viewer has gone to another relay, and is counted there.
class CensusTaker {
 public:
  // Call it whenever the relay runs and is not cut off.
  void on_running(Instant now);
  [[nodiscard]] Census take(Instant now, std::span<Seat* const> seats) const;

 private:
  Instant ran_at_ = kLongAgo;
  Instant woke_at_ = kLongAgo;  // from the relay's last standstill or cut
};

}  // namespace holdfast::inline core
