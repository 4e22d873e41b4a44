#pragma once

#include <string>

#include "media/input/ffmpeg.h"

namespace holdfast::inline media {

// A file with fragments has just been written to, and lacks the index with which a recorder closes it.
bool may_get_more_fragments(const AVFormatContext& input, const std::string& path);
// Its index lies behind its frames, and the input cannot go back to those.
bool has_passed_its_frames(AVFormatContext& input);

}  // namespace holdfast::inline media
