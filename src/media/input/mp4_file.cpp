#include "media/input/mp4_file.h"

#include <array>
#include <filesystem>
#include <fstream>
#include <string_view>

#include "core/base/time.h"

namespace holdfast::inline media {
namespace {

// A recorder writes a fragment at each key.
constexpr Duration kLongestFragment = 30s;
// The last box of the index: its size, its type, and two numbers.
constexpr int kLastBoxBytes = 16;
constexpr int kMaxBoxesBeforeFragments = 16;

bool is_mp4(const AVFormatContext& input) {
  return std::string_view(input.iformat->name).starts_with("mov,") && input.nb_streams > 0;
}

// Its header lists no frames, since each of its fragments lists its own.
bool is_in_fragments(const AVFormatContext& input) {
  return is_mp4(input) && input.streams[0]->nb_frames == 0;
}

// A header may list the first frames itself, and leave the rest to fragments.
bool has_a_fragment(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  std::streamoff position = 0;
  for (int boxes = 0; boxes < kMaxBoxesBeforeFragments; ++boxes) {
    std::array<char, 8> size_and_type{};
    if (!file.seekg(position).read(size_and_type.data(), size_and_type.size())) return false;
    const std::string_view header(size_and_type.data(), size_and_type.size());
    if (header.ends_with("moof")) return true;
    std::streamoff size = 0;
    for (const char byte : header.substr(0, 4)) size = (size << 8) | static_cast<std::uint8_t>(byte);
    position += size;
  }
  return false;
}

}  // namespace

bool may_get_more_fragments(const AVFormatContext& input, const std::string& path) {
  if (!is_mp4(input) || !(is_in_fragments(input) || has_a_fragment(path))) return false;
  std::error_code error;
  const auto written_at = std::filesystem::last_write_time(path, error);
  if (error || std::filesystem::file_time_type::clock::now() - written_at > kLongestFragment) return false;
  std::string end(kLastBoxBytes, '\0');
  std::ifstream(path, std::ios::binary).seekg(-kLastBoxBytes, std::ios::end).read(end.data(), kLastBoxBytes);
  return end.substr(4, 4) != "mfro";
}

bool has_passed_its_frames(AVFormatContext& input) {
  if (!is_mp4(input) || is_in_fragments(input) || input.pb == nullptr || input.pb->seekable != 0)
    return false;
  const AVIndexEntry* first = avformat_index_get_entry(input.streams[0], 0);
  return first != nullptr && first->pos < avio_tell(input.pb) &&
         avio_seek(input.pb, first->pos, SEEK_SET) < 0;
}

}  // namespace holdfast::inline media
