#pragma once

#include <algorithm>
#include <chrono>
#include <map>
#include <set>

namespace holdfast::inline service {

// A date that is further from the one that has gone is taken for a new lecture, as at the horizon.
inline constexpr std::chrono::days kFarthestMove{60};

// For the dates that an event has lost, those to which they have moved. If as many have come as gone, they
// pair in order. Otherwise each new one comes from the nearest.
inline std::map<std::chrono::sys_seconds, std::chrono::sys_seconds> pair_dates(
    const std::set<std::chrono::sys_seconds>& gone, const std::set<std::chrono::sys_seconds>& come) {
  std::map<std::chrono::sys_seconds, std::chrono::sys_seconds> moves;
  auto in_order = gone.begin();
  for (const auto to : come) {
    const auto distance = [to](std::chrono::sys_seconds from) { return std::chrono::abs(to - from); };
    const auto from = gone.size() == come.size() ? *in_order++ : std::ranges::min(gone, {}, distance);
    if (distance(from) <= kFarthestMove) moves.try_emplace(from, to);
  }
  return moves;
}

}  // namespace holdfast::inline service
