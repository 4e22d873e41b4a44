#pragma once

#include <optional>

#include "core/source/frame_room.h"
#include "media/av1/picture.h"

namespace holdfast::inline media {

// A key for two leaders to merge at, whose picture is in the first slot. It has the usual quality, or in a
// dense lecture, what its part of the window buys. Nothing if dav1d makes another picture of it.
std::optional<Bytes> merge_key(const SharedPicture& picture, std::optional<FrameRoom> room);

}  // namespace holdfast::inline media
