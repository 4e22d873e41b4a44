#pragma once

#include <chrono>
#include <condition_variable>
#include <mutex>
#include <stop_token>

#include "core/base/time.h"

namespace holdfast::inline transport {

// The inverse of monotonic_now(), for the standard library's waits.
inline std::chrono::steady_clock::time_point to_steady(Instant instant) {
  return std::chrono::steady_clock::time_point{instant.time_since_epoch()};
}

// Returns false, and at once, when told to stop.
inline bool sleep_until(const std::stop_token& stop, Instant instant) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_until(lock, stop, to_steady(instant), [] { return false; });
  return !stop.stop_requested();
}

}  // namespace holdfast::inline transport
