#pragma once

#include <cstddef>
#include <cstdint>

#include "media/av1/picture.h"

// A page that is too large for one frame is drawn in parts, in the order of reading. How far it has been
// drawn is counted in blocks. The pictures have one size.
namespace holdfast::inline media {

inline constexpr std::size_t kWholePage = SIZE_MAX;

// The block between `from` and `to` by which that share of the detail there is drawn. Only what `picture`
// adds to `before` counts.
std::size_t end_of_share(const Picture& before, const Picture& picture, std::size_t from, std::size_t to,
                         double share);

// `picture`, with only the plain ground of the blocks from `drawn` on that differ from `before`. So nothing
// of the old page is left, and the rest of the new one costs next to nothing.
SharedPicture blank_from(const Picture& before, const SharedPicture& picture, std::size_t drawn);

}  // namespace holdfast::inline media
