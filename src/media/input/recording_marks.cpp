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

constexpr std::size_t kHeaderBytes = 64 << 10;
// MPEG-TS has no header, and two lectures may open with the same title.
constexpr std::size_t kTransportStreamBytes = 1 << 20;

// MPEG-TS states no length, so only a download of it is known by its size alone.
std::uint32_t mark_of_whole(const Demuxer& demuxer, const InputPlace& place) {
  const std::int64_t length = std::max<std::int64_t>(demuxer.context().duration, 0);
  const std::int64_t bytes = demuxer.connection() == nullptr ? 0 : avio_size(demuxer.connection());
  const bool is_known =
      Duration{length} >= 1s || (demuxer.is_transport_stream() && !place.is_file && bytes > 0);
  return is_known ? static_cast<std::uint32_t>(length ^ bytes) | 1U : 0;
}

std::uint32_t mark_of_beginning(const Demuxer& demuxer, const InputPlace& place) {
  constexpr std::string_view kScheme = "file:";
  if (!place.is_file || !place.url.starts_with(kScheme) || demuxer.is_live_playlist()) return 0;
  Bytes first(demuxer.is_transport_stream() ? kTransportStreamBytes : kHeaderBytes);
  std::ifstream file(place.url.substr(kScheme.size()), std::ios::binary);
  file.read(reinterpret_cast<char*>(first.data()), std::ssize(first));
  // A shorter one may be a mere list of other files.
  if (!file && !demuxer.is_transport_stream()) return 0;
  first.resize(static_cast<std::size_t>(file.gcount()));
  return av_crc(av_crc_get_table(AV_CRC_32_IEEE), 0, first.data(), first.size()) | 1U;
}

}  // namespace

RecordingMarks marks_of_recording(const Demuxer& demuxer, const InputPlace& place) {
  return {.whole = mark_of_whole(demuxer, place), .beginning = mark_of_beginning(demuxer, place)};
}

}  // namespace holdfast::inline media
