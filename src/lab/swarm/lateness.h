#pragma once

#include "service/records/true_time.h"

namespace holdfast::inline lab {

// How far a thread has fallen behind its viewers' timers and packets. Lateness is the swarm's own fault, or
// the machine's, and a viewer feels it as a stall.
struct Lateness {
  static constexpr Duration kNoticeable = 20ms;

  Duration worst{};
  TrueTime worst_at{};
  Duration noticeable{};  // the sum of the delays over kNoticeable
};

}  // namespace holdfast::inline lab
