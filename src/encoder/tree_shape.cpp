#include "encoder/tree_shape.h"

#include <algorithm>
#include <cmath>

#include "wire/frame.h"

namespace holdfast {
namespace {

constexpr Duration kGroup = 133ms;
constexpr Duration kShortestStep = 267ms;
// A viewer that gets only the spine for a moment sees a gap this long.
constexpr Duration kLongestStep = 533ms;

}  // namespace

Strides tree_shape(int fps, Duration round_trip, const Load& fleet) {
  const auto captures = [&](Duration span) {
    return static_cast<std::uint64_t>(std::max(1.0, std::round(to_seconds(span) * fps)));
  };
  // The heads of a step's groups form a chain, which falls behind unless each is confirmed before the next.
  const std::uint64_t group = captures(kGroup) * (round_trip > kGroup + 30ms ? 2 : 1);
  // Replay advances one spine step a round trip, and must gain on the live edge.
  const Duration period = std::clamp(3 * round_trip, kShortestStep, kLongestStep);
  Strides strides{std::max<std::uint64_t>(1, (captures(period) + group / 2) / group) * group};
  for (std::uint64_t stride = group; stride > 1 && strides.size() < kDeepestLevel; stride /= 2) {
    if (stride < strides.back()) strides.push_back(stride);
  }
  // The last level saves 7% of the bytes, and costs each far viewer most of a round trip of delay.
  if (strides.size() > 2 && 3 * std::uint64_t{fleet.far} > std::uint64_t{fleet.members} + fleet.guests)
    strides.pop_back();
  return strides;
}

}  // namespace holdfast
