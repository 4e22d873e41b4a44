#pragma once

#include <algorithm>
#include <utility>

#include "core/base/load.h"
#include "core/base/saturating.h"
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
    const std::uint32_t viewers = minus_or_zero(fleet.members + fleet.guests, fleet.lent);
    candidate_ = std::min(candidate_, viewers);
    if (fleet.relays < relays_ && steady_ > viewers) {
      before_loss_ = std::max(before_loss_, former_audience(fleet));
      lost_at_ = now;
    }
    if (std::exchange(relays_, fleet.relays) != fleet.relays) changed_at_ = now;
    if (now - changed_at_ > kSettled) {
      weigh(now, viewers);
      newcomers_ = fleet.newcomers;
    }
    return std::max(before_loss_, former_audience(fleet));
  }

 private:
  // While the tree changes, a relay may be summed many times over.
  static constexpr Duration kSettled = 600ms;
  static constexpr Duration kSummedTwice = 600ms;

  // The viewers of a relay that has just died are summed both there and at their spares, so a rise counts
  // only once it has outlasted that. A new leader is told its figure before it has any relay.
  void weigh(Instant now, std::uint32_t viewers) {
    steady_ = relays_ == 0 ? viewers : std::min(steady_, viewers);
    if (now - weighed_at_ < kSummedTwice) return;
    steady_ = std::max(steady_, std::exchange(candidate_, viewers));
    weighed_at_ = now;
  }

  // Relays leave the newcomers out of those who are present. If they were expected too, each would count as
  // missing, and the more came the more seats would be held.
  [[nodiscard]] std::uint32_t former_audience(const Load& fleet) const {
    return minus_or_zero(steady_, std::min(newcomers_, fleet.newcomers));
  }

  std::uint32_t relays_ = 0;
  Instant changed_at_ = kLongAgo;
  std::uint32_t candidate_ = 0;  // the least sum since `weighed_at_`
  Instant weighed_at_ = kLongAgo;
  std::uint32_t steady_ = 0;
  std::uint32_t newcomers_ = 0;  // among them
  std::uint32_t before_loss_ = 0;
  Instant lost_at_ = kLongAgo;
};

}  // namespace holdfast::inline core
