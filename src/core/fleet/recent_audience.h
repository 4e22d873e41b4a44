#pragma once

#include <algorithm>
#include <array>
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
    if (fleet.relays < relays_) take_back_double_count();
    if (fleet.relays < relays_ && steady_ > viewers) {
      before_loss_ = std::max(before_loss_, former_audience(fleet));
      lost_at_ = now;
    }
    if (std::exchange(relays_, fleet.relays) != fleet.relays) changed_at_ = now;
    if (now - changed_at_ > kSettled) {
      steady_ = viewers;
      remember(now);
      newcomers_ = fleet.newcomers;
    }
    return std::max(before_loss_, former_audience(fleet));
  }

 private:
  // While the tree changes, a relay may be summed many times over.
  static constexpr Duration kSettled = 600ms;
  // Until a dead relay is missed, its viewers are summed both there and at their spares.
  static constexpr Duration kSummedTwice = 600ms;
  // Fewer may as well be newcomers, who are owed their seats too.
  static constexpr std::uint32_t kFewestSummedTwice = 16;

  void take_back_double_count() {
    if (steady_ >= earlier_.front() + kFewestSummedTwice) steady_ = earlier_.front();
  }

  void remember(Instant now) {
    if (now - remembered_at_ < kSummedTwice) return;
    earlier_ = {now - remembered_at_ < 2 * kSummedTwice ? earlier_.back() : steady_, steady_};
    remembered_at_ = now;
  }

  // Relays leave the newcomers out of those who are present. If they were expected too, each would count as
  // missing, and the more came the more seats would be held.
  [[nodiscard]] std::uint32_t former_audience(const Load& fleet) const {
    return minus_or_zero(steady_, std::min(newcomers_, fleet.newcomers));
  }

  std::uint32_t relays_ = 0;
  Instant changed_at_ = kLongAgo;
  std::uint32_t steady_ = 0;
  std::uint32_t newcomers_ = 0;  // among them
  std::array<std::uint32_t, 2> earlier_{};
  Instant remembered_at_ = kLongAgo;
  std::uint32_t before_loss_ = 0;
  Instant lost_at_ = kLongAgo;
};

}  // namespace holdfast::inline core
