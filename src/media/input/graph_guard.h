#pragma once

#include <optional>
#include <string>

namespace holdfast::inline media {

// The first filter of a lavfi graph that would use a network. FFmpeg gives filters no list of protocols, and
// verifies no certificate for them.
std::optional<std::string> filter_beyond_files(const std::string& graph);

}  // namespace holdfast::inline media
