#pragma once

#include <thread>

#include "service/records/true_time.h"
#include "transport/net/clock.h"

namespace holdfast::inline lab {

// Time since the start of a run, as the world counts it. Setting the machine's clock does not move it.
class RunClock {
 public:
  // `start` is on the wall clock, and may lie ahead.
  explicit RunClock(TrueTime start = WallClock().now())
      : start_(start), origin_(monotonic_now() + (start - WallClock().now())) {}

  [[nodiscard]] TrueTime start() const { return start_; }
  [[nodiscard]] TrueTime now() const { return monotonic_now() - origin_; }
  // For an EventLoop.
  [[nodiscard]] Instant instant(TrueTime at) const { return at >= kForever ? kNever : origin_ + at; }
  void sleep_until(TrueTime at) const { std::this_thread::sleep_for(at - now()); }

 private:
  TrueTime start_;
  Instant origin_;
};

}  // namespace holdfast::inline lab
