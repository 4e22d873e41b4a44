#pragma once

#include <chrono>
#include <ctime>

#include "core/base/time.h"

namespace holdfast::inline transport {

// CLOCK_MONOTONIC, which all processes of one machine share.
inline Instant monotonic_now() {
  return Instant{std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now().time_since_epoch())};
}

// The CPU time that a thread has used: by default, the calling one.
inline Duration thread_cpu_time(clockid_t clock = CLOCK_THREAD_CPUTIME_ID) {
  timespec used{};
  clock_gettime(clock, &used);
  return std::chrono::seconds(used.tv_sec) + Duration(used.tv_nsec / 1000);
}

}  // namespace holdfast::inline transport
