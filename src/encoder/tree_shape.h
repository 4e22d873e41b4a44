#pragma once

#include <cstdint>
#include <vector>

#include "base/load.h"
#include "base/time.h"

namespace holdfast {

// For each level, the spine first, how many captures apart its frames are. The rest are leaves.
using Strides = std::vector<std::uint64_t>;

// The shape for a fleet whose farthest viewer is `round_trip` away.
Strides tree_shape(int fps, Duration round_trip, const Load& fleet);

}  // namespace holdfast
