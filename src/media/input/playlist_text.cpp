#include "media/input/playlist_text.h"

#include <algorithm>
#include <array>
#include <span>
#include <sstream>
#include <utility>
#include <vector>

namespace holdfast::inline media {
namespace {

std::vector<std::string> variants_of(const std::string& text) {
  std::vector<std::string> variants;
  bool is_variant = false;
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) {
    line.erase(line.find_last_not_of(" \t\r") + 1);
    if (line.starts_with("#EXT-X-STREAM-INF:")) is_variant = true;
    if (!line.empty() && line[0] != '#' && std::exchange(is_variant, false)) variants.push_back(line);
  }
  return variants;
}

// After any redirect.
std::string location_of(AVFormatContext& input) {
  std::uint8_t* found = nullptr;
  av_opt_get(input.pb, "location", AV_OPT_SEARCH_CHILDREN, &found);
  std::string location = found == nullptr ? input.url : reinterpret_cast<const char*>(found);
  av_free(found);
  return location;
}

std::string resolve(std::string base, const std::string& name) {
  if (name.find("://") < name.find('?')) return name;
  const std::size_t scheme = base.find("://");
  if (scheme == std::string::npos) {
    const std::size_t folder = base.find_last_of(base.find('/') == std::string::npos ? ':' : '/');
    return name.starts_with('/') ? name : base.substr(0, folder + 1) + name;
  }
  base.erase(std::min(base.find('?'), base.size()));
  if (name.starts_with("//")) return base.substr(0, scheme + 1) + name;
  return base.substr(0, name.starts_with('/') ? base.find('/', scheme + 3) : base.rfind('/') + 1) + name;
}

}  // namespace

std::string text_of(AVIOContext& playlist) {
  if (avio_seek(&playlist, 0, SEEK_SET) != 0) return {};
  std::string text;
  std::array<unsigned char, 4096> piece{};
  for (int bytes = 0; (bytes = avio_read(&playlist, piece.data(), piece.size())) > 0;) {
    text.append(piece.begin(), piece.begin() + bytes);
  }
  return text;
}

void replace_text(AVIOContext& playlist, std::string_view text) {
  if (std::cmp_greater(text.size(), playlist.buffer_size)) {
    playlist.buffer = static_cast<unsigned char*>(av_realloc(playlist.buffer, text.size()));
    invariant(playlist.buffer != nullptr, "there is memory for a playlist");
    playlist.buffer_size = static_cast<int>(text.size());
  }
  playlist.buf_ptr = playlist.buffer;
  playlist.buf_end = std::ranges::copy(text, playlist.buffer).out;
  playlist.eof_reached = 0;
}

bool lists_sound_apart(const std::string& text) {
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with("#EXT-X-MEDIA:") && line.find("URI=") != std::string::npos &&
        line.find("TYPE=SUBTITLES") == std::string::npos) {
      return true;
    }
  }
  return false;
}

bool has_discontinuity(std::string_view text) {
  return text.find("#EXT-X-DISCONTINUITY") != std::string_view::npos;
}

// FFmpeg makes a program of each variant, in their order.
std::string url_of_largest_variant(AVFormatContext& input, const std::string& text) {
  const std::vector<std::string> variants = variants_of(text);
  if (lists_sound_apart(text) || variants.size() != input.nb_programs) return {};
  std::string largest;
  std::int64_t most_pixels = 0;
  for (std::size_t index = 0; index < variants.size(); ++index) {
    const AVProgram& program = *input.programs[index];
    std::int64_t pixels = 0;
    bool has_sound = false;
    for (const unsigned stream : std::span(program.stream_index, program.nb_stream_indexes)) {
      const AVCodecParameters& coded = *input.streams[stream]->codecpar;
      pixels = std::max(pixels, std::int64_t{coded.width} * coded.height);
      has_sound = has_sound || coded.codec_type == AVMEDIA_TYPE_AUDIO;
    }
    if (pixels <= most_pixels) continue;
    most_pixels = pixels;
    const bool is_whole =
        has_sound || av_find_best_stream(&input, AVMEDIA_TYPE_AUDIO, -1, -1, nullptr, 0) < 0;
    largest = is_whole ? resolve(location_of(input), variants[index]) : "";
  }
  return largest;
}

}  // namespace holdfast::inline media
