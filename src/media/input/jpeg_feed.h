#pragma once

#include <memory>

#include "media/input/byte_feed.h"

namespace holdfast::inline media {

// Of a camera's multipart stream, by its first bytes.
bool parts_state_no_length(ByteView start);
// FFmpeg reads such a part up to the next one. This gives each JPEG as a part with a length, as soon as it is
// whole.
std::unique_ptr<ByteFeed> measure_jpegs(std::unique_ptr<ByteFeed> parts);

}  // namespace holdfast::inline media
