#pragma once

#include "core/base/recent_minimum.h"

namespace holdfast::inline core {

// Time since the encoder's epoch began, on the encoder's clock.
using SourceTime = Duration;

// A larger step back is not drift or a slower path: the encoder's clock has stood still.
inline constexpr Duration kClockStep = 200ms;

// Follows the encoder's clock from the readings that arrive, so it runs behind by the quickest path's delay.
class SourceClock {
 public:
  void observe(Instant now, SourceTime reading) { offset_.add(now, now.time_since_epoch() - reading); }

  [[nodiscard]] SourceTime at(Instant now) const {
    return offset_.empty() ? SourceTime{} : now.time_since_epoch() - offset_.value();
  }

 private:
  RecentMinimum offset_;
};

}  // namespace holdfast::inline core
