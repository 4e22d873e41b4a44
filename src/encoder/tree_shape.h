#pragma once

#include <cstdint>
#include <vector>

namespace holdfast {

// One way to code the captures between two spine frames. For each level, from the spine outward, it says how
// many captures apart the frames are that others predict from. The rest are leaves.
using Strides = std::vector<std::uint64_t>;

// It depends on the frame rate alone, so no viewer's link changes what another gets.
struct TreeShape {
  std::uint64_t period = 0;        // captures in a spine step
  std::uint64_t short_period = 0;  // the same, while spine frames are large
  std::vector<Strides> branches;   // by version
};

TreeShape tree_shape(int fps);

}  // namespace holdfast
