#pragma once

#include "media/input/ffmpeg.h"

namespace holdfast::inline media {

// Gives each stream of a PlainSound its codec. Call it before the first packet is read.
void name_plain_sound(AVFormatContext& transport_stream);

}  // namespace holdfast::inline media
