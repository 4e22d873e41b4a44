#include "encoder/tree_shape.h"

#include <algorithm>
#include <cmath>

#include "base/knob.h"

namespace holdfast {

Strides tree_shape(int fps, Duration round_trip) {
  const auto captures = [&](double seconds) {
    return static_cast<std::uint64_t>(std::max(1.0, std::round(seconds * fps)));
  };
  // The heads of a step's groups form a chain, which falls behind unless each is confirmed before the next.
  const std::uint64_t group =
      captures(KNOB(GROUP, 4) / 30) * (round_trip > 165ms && KNOB(WIDEN, 1) > 0 ? 2 : 1);
  // Replay advances one spine step a round trip, and must gain on the live edge.
  double period = std::clamp(KNOB(PERIODRTTS, 3) * to_seconds(round_trip), 8.0 / 30, 16.0 / 30);
  if (KNOB(PERIOD, 0) > 0) period = KNOB(PERIOD, 0) / 30;
  Strides strides{std::max<std::uint64_t>(1, (captures(period) + group / 2) / group) * group};
  for (std::uint64_t stride = group; stride > 1 && strides.size() < KNOB(LEVELS, 4); stride /= 2) {
    if (stride < strides.back()) strides.push_back(stride);
  }
  if (KNOB(CHAIN, 0) > 0) strides.push_back(1);
  return strides;
}

}  // namespace holdfast
