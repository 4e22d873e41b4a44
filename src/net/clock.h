#pragma once

#include <chrono>

#include "base/time.h"

namespace holdfast {

// CLOCK_MONOTONIC, which all processes of one machine share.
inline Instant monotonic_now() {
  return Instant{std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now().time_since_epoch())};
}

}  // namespace holdfast
