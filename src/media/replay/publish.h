#pragma once

#include <filesystem>
#include <fstream>
#include <string_view>

namespace holdfast::inline media {

// A reader never sees a part of the file.
inline void publish_file(const std::filesystem::path& path, std::string_view content) {
  const std::filesystem::path draft = path.string() + ".draft";
  if (!(std::ofstream(draft, std::ios::binary) << content << std::flush))
    throw std::system_error(errno, std::generic_category(), "cannot write " + path.string());
  std::filesystem::rename(draft, path);
}

}  // namespace holdfast::inline media
