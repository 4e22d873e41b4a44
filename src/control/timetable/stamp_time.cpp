#include "control/timetable/stamp_time.h"

#include <algorithm>

namespace holdfast::inline control {
namespace {

constexpr std::int64_t kWrapMs = (std::int64_t{1} << 33) / 90;
// A sender that starts anew calls at about the same stamp as last time.
constexpr Duration kSameStart = 10s;
// Two hosts' clocks and ways may differ by less.
constexpr Duration kShortestQueue = 2s;
// No sender holds more, so those are stamps of another start.
constexpr Duration kLongestQueue = 2min;

// The nearest to zero, of all that differ by whole wraps.
Duration between(std::uint64_t from_ms, std::uint64_t to_ms) {
  const auto ahead = static_cast<std::int64_t>((to_ms % kWrapMs + kWrapMs - from_ms % kWrapMs) % kWrapMs);
  return (ahead > kWrapMs / 2 ? ahead - kWrapMs : ahead) * 1ms;
}

}  // namespace

Duration lateness_by(const StampTime& known, const StampTime& other) {
  return between(known.sent_ms + other.stamp_ms, other.sent_ms + known.stamp_ms);
}

// Each output may have stamps of its own, so the one that fits best counts.
Duration queue_before(const StampTime& first, std::span<const StampTime> on_time) {
  Duration least = Duration::max();
  for (const StampTime& known : on_time) {
    if (known.sent_ms == 0 || known.sent_ms >= first.sent_ms) continue;
    const Duration late = lateness_by(known, first);
    const bool is_new_start = std::chrono::abs(between(known.stamp_ms, first.stamp_ms)) < kSameStart ||
                              late > static_cast<std::int64_t>(first.sent_ms - known.sent_ms) * 1ms;
    if (late > -kShortestQueue && (late < kShortestQueue || !is_new_start)) least = std::min(least, late);
  }
  return least >= kShortestQueue && least <= kLongestQueue ? least : Duration{};
}

}  // namespace holdfast::inline control
