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

// As much as can be read, which is nothing of a file that is missing.
inline std::string content_of(const std::filesystem::path& path, std::uint64_t from = 0,
                              std::uint64_t most = UINT64_MAX) {
  std::error_code missing;
  const std::uint64_t size = std::filesystem::file_size(path, missing);
  std::string bytes(missing ? 0 : std::min(size - std::min(size, from), most), '\0');
  std::ifstream file(path, std::ios::binary);
  bytes.resize(file.seekg(static_cast<std::streamoff>(from)).read(bytes.data(), std::ssize(bytes)).gcount());
  return bytes;
}

// For a file that never changes. Some network disks have no links.
inline void share_file(const std::filesystem::path& from, const std::filesystem::path& to) {
  std::error_code refused;
  std::filesystem::create_hard_link(from, to, refused);
  if (refused) std::filesystem::copy_file(from, to);
}

}  // namespace holdfast::inline media
