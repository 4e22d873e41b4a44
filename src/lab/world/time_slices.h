#pragma once

#include <cmath>

#include "lab/world/fault.h"

namespace holdfast::inline lab {

// When a server may run. One that is slow has only the first part of each period.
class TimeSlices {
 public:
  static constexpr Duration kPeriod = 10ms;

  struct Spell {
    bool runs;
    TrueTime until;
  };

  void slow_down(double share, TrueTime until) { limits_.push_back({share, until}); }

  [[nodiscard]] Spell at(TrueTime now) const {
    Limit tightest{1, kForever};
    for (const Limit& limit : limits_) {
      if (now < limit.until && limit.share < tightest.share) tightest = limit;
    }
    if (tightest.share == 1) return {true, kForever};
    if (tightest.share == 0) return {false, tightest.until};
    const TrueTime begun = now - now % kPeriod;
    const TrueTime stops = begun + std::max(from_seconds(to_seconds(kPeriod) * tightest.share), Duration{1});
    return {now < stops, std::min(now < stops ? stops : begun + kPeriod, tightest.until)};
  }

  [[nodiscard]] bool is_slow(TrueTime now) const {
    return std::ranges::any_of(limits_, [&](const Limit& limit) { return now < limit.until; });
  }

 private:
  struct Limit {
    double share;
    TrueTime until;
  };

  std::vector<Limit> limits_;
};

}  // namespace holdfast::inline lab
