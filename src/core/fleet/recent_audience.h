#pragma once

#include <algorithm>
#include <utility>

#include "core/base/load.h"
#include "core/base/time.h"

namespace holdfast::inline core {

// How many viewers the fleet had before it last lost a relay. One that restarts learns from it how many may
// come back.
class RecentAudience {
 public:
  // Outlasts the longest fault after which viewers are promised their seats.
  static constexpr Duration kMemory = 40s;

  std::uint32_t update(Instant now, const Load& fleet) {
    if (now - lost_at_ > kMemory) before_loss_ = 0;
    const std::uint32_t viewers = fleet.members + fleet.guests;
    if (fleet.relays < relays_ && steady_ > viewers) {
      before_loss_ = std::max(before_loss_, steady_);
      lost_at_ = now;
    }
    if (std::exchange(relays_, fleet.relays) != fleet.relays) changed_at_ = now;
    if (now - changed_at_ > kSettled) steady_ = viewers;
    return std::max(before_loss_, steady_);
  }

 private:
  // While the tree changes, a relay may be summed many times over.
  static constexpr Duration kSettled = 600ms;

  std::uint32_t relays_ = 0;
  Instant changed_at_ = kLongAgo;
  std::uint32_t steady_ = 0;
  std::uint32_t before_loss_ = 0;
  Instant lost_at_ = kLongAgo;
};

}  // namespace holdfast::inline core
