#pragma once

#include <algorithm>

#include "service/records/true_time.h"

namespace holdfast::inline lab {

// How far a thread has fallen behind its viewers' timers and packets. Lateness is the swarm's own fault, or
// the machine's, and a viewer in real time feels it as a stall.
struct Lateness {
  static constexpr Duration kNoticeable = 20ms;

  void keep_worse(const Lateness& other) {
    const Duration longer = std::max(noticeable, other.noticeable);
    if (other.worst > worst) *this = other;
    noticeable = longer;
  }

  Duration worst{};
  TrueTime worst_at{};
  Duration noticeable{};  // the sum of the delays over kNoticeable
};

}  // namespace holdfast::inline lab
