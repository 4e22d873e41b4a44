#pragma once

#include <chrono>
#include <cstdint>

namespace holdfast::inline core {

using namespace std::chrono_literals;

using Duration = std::chrono::microseconds;

// One node's monotonic clock. Its origin is arbitrary, so instants of two nodes never compare.
struct NodeClock {
  using duration = Duration;
};
using Instant = std::chrono::time_point<NodeClock, Duration>;

inline constexpr Instant kNever = Instant::max();
// Earlier than any real instant, and still safe to subtract from one.
inline constexpr Instant kLongAgo{Duration{-(std::int64_t{1} << 60)}};

constexpr double to_seconds(Duration span) {
  return static_cast<double>(span.count()) / 1e6;
}

constexpr Duration from_seconds(double seconds) {
  return Duration{static_cast<std::int64_t>(seconds * 1e6)};
}

}  // namespace holdfast::inline core
