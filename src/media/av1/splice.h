#pragma once

#include <optional>
#include <vector>

#include "core/source/source.h"
#include "media/av1/picture.h"

// AV1 frames that are written here and not by libaom, under AomEncoder's sequence header.
namespace holdfast::inline media {

// Shows the slot that it reads, whatever that holds.
Bytes repeat_frame(PictureSize size, const EncodeRequest& request);

// The window and up to eight tiles round it, in the order of reading.
std::vector<Area> tiles_round(const Area& window, PictureSize size);

// Repeats all but the window, whose sides lie between superblocks or at the picture's edge. `patch` is
// libaom's frame of the window alone, in one tile and unfiltered. Gives nothing if it has used other tools.
std::optional<Bytes> splice_frame(PictureSize size, const EncodeRequest& request, const Area& window,
                                  ByteView patch);

}  // namespace holdfast::inline media
