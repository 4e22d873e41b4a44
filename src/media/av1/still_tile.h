#pragma once

#include "media/av1/picture.h"

namespace holdfast::inline media {

inline constexpr int kSuperblock = 64;

// The data of an AV1 tile that copies its place in the frame's first reference. The frame must adapt its
// probabilities from the default ones, and have no segments, second reference or choice of motion mode.
Bytes still_tile(PictureSize size);

}  // namespace holdfast::inline media
