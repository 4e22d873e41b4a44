#pragma once

#include <cstdint>
#include <vector>

namespace holdfast::inline core {

// How the captures are coded. It depends on the frame rate alone, so no viewer's link changes what another
// gets.
struct TreeShape {
  std::uint64_t period = 0;  // captures in a spine step
  // For each level from the spine outward, how many captures apart the frames are that others predict from.
  // The rest are leaves.
  std::vector<std::uint64_t> strides;
};

TreeShape tree_shape(int fps);

}  // namespace holdfast::inline core
