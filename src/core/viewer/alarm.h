#pragma once

#include <algorithm>

#include "core/base/time.h"

namespace holdfast::inline core {

// The earliest instant that any rule is waiting for.
class Alarm {
 public:
  explicit Alarm(Instant at = kLongAgo) : at_(at) {}

  void set(Instant at) { at_ = std::min(at_, at); }
  void clear() { at_ = kNever; }
  [[nodiscard]] Instant at() const { return at_; }

  // True once `at` has come. Until then the alarm is set for it, so that the rule is looked at again.
  bool reached(Instant now, Instant at) {
    if (now < at) set(at);
    return now >= at;
  }

 private:
  Instant at_;
};

}  // namespace holdfast::inline core
