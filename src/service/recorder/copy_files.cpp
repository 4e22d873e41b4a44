#include "service/recorder/copy_files.h"

#include <fstream>

namespace holdfast::inline service {
namespace {

constexpr const char* kPlaylist = "index.m3u8";

}  // namespace

double seconds_of_copy(const std::filesystem::path& folder) {
  constexpr std::string_view kTag = "#EXTINF:";
  std::ifstream lines(folder / kPlaylist);
  double sum = 0;
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with(kTag)) sum += std::strtod(&line[kTag.size()], nullptr);
  }
  return sum;
}

bool is_copy_whole(const std::filesystem::path& folder) {
  constexpr std::string_view kHeader = "#EXT-X-MAP:URI=\"";
  const auto has = [&](const std::string& name) {
    std::error_code absent;
    return std::filesystem::file_size(folder / name, absent) > 0 && !absent;
  };
  std::ifstream lines(folder / kPlaylist);
  for (std::string line; std::getline(lines, line);) {
    if (line == "#EXT-X-ENDLIST") return has("captions.vtt") && has("slides.vtt");
    if (line.starts_with(kHeader)) line = line.substr(kHeader.size(), line.size() - kHeader.size() - 1);
    if (!line.starts_with('#') && !has(line)) return false;
  }
  return false;
}

}  // namespace holdfast::inline service
