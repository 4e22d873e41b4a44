#include "core/encoder/production/tree_shape.h"

#include <algorithm>
#include <cmath>

#include "core/base/time.h"

namespace holdfast::inline core {
namespace {

// The heads of a step's groups form a chain, which falls behind unless each is confirmed before the next.
constexpr Duration kGroup = 133ms;
// Replay advances one spine step a round trip, and must gain on the live edge.
constexpr std::uint64_t kGroupsInStep = 3;

}  // namespace

TreeShape tree_shape(int fps) {
  const auto group = static_cast<std::uint64_t>(std::max(1.0, std::round(to_seconds(kGroup) * fps)));
  return {.period = kGroupsInStep * group,
          .strides = group >= 4 ? std::vector{group, group / 2} : std::vector{group}};
}

}  // namespace holdfast::inline core
