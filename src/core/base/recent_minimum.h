#pragma once

#include <algorithm>

#include "core/base/time.h"

namespace holdfast::inline core {

// The least sample of the last one to two `halves`, so that it follows clock drift and route changes.
class RecentMinimum {
 public:
  explicit RecentMinimum(Duration half = 5s) : half_(half) {}

  void add(Instant now, Duration sample) {
    if (now - half_began_ > half_) {
      previous_ = current_;
      current_ = sample;
      half_began_ = now;
    }
    current_ = std::min(current_, sample);
  }

  [[nodiscard]] bool empty() const { return current_ == Duration::max(); }
  [[nodiscard]] Duration value() const { return std::min(previous_, current_); }

 private:
  Duration half_;
  Duration previous_ = Duration::max();
  Duration current_ = Duration::max();
  Instant half_began_ = kLongAgo;
};

}  // namespace holdfast::inline core
