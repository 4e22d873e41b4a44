#include "service/recorder/copy_files.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <array>
#include <fstream>
#include <optional>
#include <sstream>

#include "control/plan/durable_file.h"

namespace holdfast::inline service {
namespace {

constexpr const char* kPlaylist = "index.m3u8";
constexpr const char* kChecksumFile = "checksum";
constexpr std::string_view kHeader = "#EXT-X-MAP:URI=\"";
constexpr std::string_view kEnd = "#EXT-X-ENDLIST";

std::string header_in(const std::string& line) {
  return line.substr(kHeader.size(), line.size() - kHeader.size() - 1);
}

// Nothing if the playlist has no end, or a file is missing.
std::optional<std::string> checksum_of(const std::filesystem::path& folder) {
  std::uint64_t checksum = 0;
  const auto add = [&](const std::string& name) {
    const std::string bytes = (std::ostringstream() << std::ifstream(folder / name).rdbuf()).str();
    checksum = XXH3_64bits_withSeed(bytes.data(), bytes.size(), checksum);
    return !bytes.empty();
  };
  if (!add(kPlaylist) || !add("captions.vtt") || !add("slides.vtt")) return std::nullopt;
  std::ifstream lines(folder / kPlaylist);
  for (std::string line; std::getline(lines, line);) {
    if (line == kEnd) return std::to_string(checksum);
    if (line.starts_with(kHeader)) line = header_in(line);
    if (!line.starts_with('#') && !add(line)) break;
  }
  return std::nullopt;
}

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

std::uint64_t bytes_of_copy(const std::filesystem::path& folder) {
  std::uint64_t bytes = 0;
  std::error_code gone;
  for (const std::filesystem::directory_entry& each : std::filesystem::directory_iterator(folder, gone)) {
    if (const std::uint64_t size = each.file_size(gone); !gone) bytes += size;
  }
  return bytes;
}

void seal_copy(const std::filesystem::path& folder) {
  if (const std::optional<std::string> checksum = checksum_of(folder))
    replace_file(folder / kChecksumFile, Bytes(checksum->begin(), checksum->end()));
}

bool is_copy_whole(const std::filesystem::path& folder) {
  const std::optional<std::string> checksum = checksum_of(folder);
  std::string sealed;
  return checksum && (!(std::ifstream(folder / kChecksumFile) >> sealed) || sealed == checksum);
}

bool is_copy_absent(const std::filesystem::path& folder) {
  std::error_code unknown;
  return !std::filesystem::exists(folder / kPlaylist, unknown) && !unknown;
}

bool is_copy_mostly_there(const std::filesystem::path& folder) {
  // An MP4 file begins with a box's size and its type.
  const auto has = [&](const std::string& name) {
    std::array<char, 8> start{};
    std::ifstream(folder / name).read(start.data(), start.size());
    const std::string_view type(&start[4], 4);
    return type == "ftyp" || type == "styp" || type == "sidx" || type == "moof";
  };
  int surplus = 0;
  std::ifstream lines(folder / kPlaylist);
  for (std::string line; std::getline(lines, line);) {
    if (line == kEnd) return surplus > 0;
    if (line.starts_with(kHeader) && !has(header_in(line))) break;
    if (!line.starts_with('#')) surplus += has(line) ? 1 : -1;
  }
  return false;
}

bool is_copy_outdated(const std::filesystem::path& folder) {
  if (std::filesystem::exists(folder / kChecksumFile)) return false;
  std::ifstream lines(folder / kPlaylist);
  for (std::string line; std::getline(lines, line);) {
    if (line == "#EXT-X-DISCONTINUITY") return true;
  }
  return false;
}

}  // namespace holdfast::inline service
