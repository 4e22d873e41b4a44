#pragma once

#include <algorithm>
#include <cmath>

#include "lab/world/fault.h"

namespace holdfast::inline lab {

// After 1970. A simulated run starts at 09:00 UTC on 4 January 2027.
inline constexpr Duration kSimulatedStart = 1'799'053'200s;

// A node's clocks, with their own origin, and their own speed under a `clock` event.
class OwnClock {
 public:
  // As after a reboot.
  void restart(std::uint64_t seed) {
    origin_ = Instant{Duration{Random(seed).fork(0).below(std::uint64_t{1} << 42)}};
  }

  void apply(const Fault& fault) {
    origin_ += gain(fault.from);
    wall_error_ += gain(fault.from) + fault.step;
    drift_from_ = fault.from;
    drift_until_ = fault.until;
    drift_ = fault.drift_ppm / 1e6;
  }

  [[nodiscard]] Instant read(TrueTime now) const { return origin_ + now + gain(now); }
  [[nodiscard]] std::chrono::sys_time<Duration> wall(TrueTime now) const {
    return std::chrono::sys_time<Duration>(kSimulatedStart + now + wall_error_ + gain(now));
  }

  // The first moment after `now` at which a timer set for `deadline` has run out.
  [[nodiscard]] TrueTime when(Instant deadline, TrueTime now) const {
    if (deadline >= origin_ + kForever / 2) return kForever;
    Duration wait = std::max(deadline, kLongAgo) - read(now);
    if (drift_ > 0 || (drift_ < 0 && now + 2 * wait < drift_until_)) {
      wait = Duration{static_cast<std::int64_t>(std::ceil(static_cast<double>(wait.count()) / (1 + drift_)))};
    }
    return now + std::max(wait, 1us);
  }

 private:
  [[nodiscard]] Duration gain(TrueTime now) const {
    if (drift_ == 0) return {};
    return from_seconds(drift_ * to_seconds(std::min(now, drift_until_) - drift_from_));
  }

  Instant origin_;
  Duration wall_error_{};
  TrueTime drift_from_{};
  TrueTime drift_until_{};
  double drift_ = 0;
};

}  // namespace holdfast::inline lab
