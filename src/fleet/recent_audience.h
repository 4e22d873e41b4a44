#pragma once

#include <algorithm>

#include "base/load.h"
#include "base/time.h"

namespace holdfast {

// How many viewers the fleet had before it last lost a relay. One that restarts learns from it how many may
// come back.
class RecentAudience {
 public:
  // Outlasts the longest fault after which viewers are promised their seats.
  static constexpr Duration kMemory = 40s;

  std::uint32_t update(Instant now, const Load& fleet) {
    if (now - lost_at_ > kMemory) before_loss_ = 0;
    const std::uint32_t viewers = fleet.members + fleet.guests;
    if (fleet.relays < last_.relays && last_.members + last_.guests > viewers) {
      before_loss_ = std::max(before_loss_, last_.members + last_.guests);
      lost_at_ = now;
    }
    last_ = fleet;
    return std::max(before_loss_, viewers);
  }

 private:
  Load last_;
  std::uint32_t before_loss_ = 0;
  Instant lost_at_ = kLongAgo;
};

}  // namespace holdfast
