#include "media/input/recording_marks.h"

#include <algorithm>
#include <fstream>
#include <string>
#include <string_view>

extern "C" {
#include <libavutil/crc.h>
}

namespace holdfast::inline media {
namespace {

constexpr std::int64_t kBlockBytes = 64 << 10;
constexpr std::int64_t kBlocksOfAHeadlessFile = 32;

// MPEG-TS states no length, so only a download of it is known by its size alone.
std::uint32_t mark_of_whole(const Demuxer& demuxer, const InputPlace& place) {
  const std::int64_t length = std::max<std::int64_t>(demuxer.context().duration, 0);
  const std::int64_t bytes = demuxer.connection() == nullptr ? 0 : avio_size(demuxer.connection());
  const bool is_known =
      Duration{length} >= 1s || (demuxer.is_transport_stream() && !place.is_file && bytes > 0);
  return is_known ? static_cast<std::uint32_t>(length ^ bytes) | 1U : 0;
}

// Whether the file opens with a header that was filled in once all of it had been recorded.
bool header_tells_of_all(const AVFormatContext& context) {
  if (Duration{context.duration} < 1s) return false;
  const std::string_view format = context.iformat->name;
  if (format.starts_with("mov,")) return context.nb_streams > 0 && context.streams[0]->nb_frames > 0;
  return format.starts_with("matroska") || format == "flv";
}

// Two lectures may open with the same title. So only such a header stands for a file, even while it is
// being copied. Any other file is known by blocks from its first byte to its last.
std::uint32_t mark_of_content(const Demuxer& demuxer, const InputPlace& place) {
  constexpr std::string_view kScheme = "file:";
  if (!place.is_file || !place.url.starts_with(kScheme) || demuxer.is_live_playlist()) return 0;
  std::ifstream file(place.url.substr(kScheme.size()), std::ios::binary | std::ios::ate);
  const std::int64_t size = file.tellg();
  // A shorter one may be a mere list of other files.
  if (size < (demuxer.is_transport_stream() ? 1 : kBlockBytes)) return 0;
  const std::int64_t blocks = header_tells_of_all(demuxer.context()) ? 1 : kBlocksOfAHeadlessFile;
  Bytes block(static_cast<std::size_t>(std::min(size, kBlockBytes)));
  auto mark = static_cast<std::uint32_t>(blocks == 1 ? demuxer.context().duration : size);
  for (std::int64_t index = 0; index < blocks; ++index) {
    file.seekg((size - std::ssize(block)) * index / (kBlocksOfAHeadlessFile - 1));
    file.read(reinterpret_cast<char*>(block.data()), std::ssize(block));
    mark = av_crc(av_crc_get_table(AV_CRC_32_IEEE), mark, block.data(), block.size());
  }
  return file ? mark | 1U : 0;
}

}  // namespace

RecordingMarks marks_of_recording(const Demuxer& demuxer, const InputPlace& place) {
  return {.whole = mark_of_whole(demuxer, place), .beginning = mark_of_content(demuxer, place)};
}

}  // namespace holdfast::inline media
