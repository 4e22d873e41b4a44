#pragma once

#include "core/base/bytes.h"
#include "media/input/ffmpeg.h"

namespace holdfast::inline media {

// Whether a packet that is marked as a key, and all that follows it, can be decoded with none that came
// before. In H.264 and H.265 the mark is also given to pictures that only begin a gradual refresh, or lack
// the headers.
bool is_fresh_start(AVCodecID codec, ByteView key);

}  // namespace holdfast::inline media
