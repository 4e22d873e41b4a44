#pragma once

#include <string>
#include <string_view>

#include "media/input/ffmpeg.h"

namespace holdfast::inline media {

// From its start, even if FFmpeg has read it. Empty if it cannot be had.
std::string text_of(AVIOContext& playlist);
// Its reader, which has come to the end, gets this next.
void replace_text(AVIOContext& playlist, std::string_view text);
// Whether it is a master playlist in which sound has lists of its own.
bool lists_sound_apart(const std::string& text);
// Whether it marks a place where its codecs may change.
bool has_discontinuity(std::string_view text);
// Empty unless `input` is a master playlist, with that text, whose variants each hold their own sound.
std::string url_of_largest_variant(AVFormatContext& input, const std::string& text);

}  // namespace holdfast::inline media
