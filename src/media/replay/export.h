#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "media/archive/archive_reader.h"

namespace holdfast::inline media {

// Writes all that the copies of an archive have as one MP4, at the largest size that the picture had.
// The cuts' time is left out. Captions become a track of it, and a WebVTT file beside it. It overwrites
// nothing, and throws if it fails. Gives the reasons, if any, why it may not be the whole lecture.
std::vector<std::string> export_mp4(const std::vector<std::filesystem::path>& archive,
                                    const std::filesystem::path& output, const CommonDate& date_of = {},
                                    const Cuts& cuts = {});

}  // namespace holdfast::inline media
