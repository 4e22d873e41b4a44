#include "media/input/recording_marks.h"

#include <algorithm>
#include <string>
#include <string_view>
#include <utility>

#include "media/input/named_files.h"
#include "transport/net/clock.h"

extern "C" {
#include <libavutil/crc.h>
}

namespace holdfast::inline media {
namespace {

constexpr std::int64_t kHeaderBytes = 64 << 10;
// A recorder may fill these in when it stops.
constexpr std::int64_t kRewrittenBytes = 8 << 10;
constexpr std::int64_t kLeastStretchBytes = 1 << 10;
constexpr std::int64_t kSampleBytes = 32 << 10;

// Whether the file opens with a header that was filled in once all of it had been recorded.
bool header_tells_of_all(const AVFormatContext& context) {
  if (Duration{context.duration} < 1s) return false;
  const std::string_view format = context.iformat->name;
  if (format.starts_with("mov,")) return context.nb_streams > 0 && context.streams[0]->nb_frames > 0;
  return format.starts_with("matroska") || format == "flv";
}

// A stretch is a small share of all before it, so that a file of any size has only some hundreds.
std::int64_t end_of_stretch(std::int64_t from) {
  return from + std::max(kLeastStretchBytes, from / 32);
}

}  // namespace

// A file may still grow, so only a download is known by its size alone.
std::uint32_t mark_of_whole(const Demuxer& demuxer, const InputPlace& place) {
  const std::int64_t length = std::max<std::int64_t>(demuxer.context().duration, 0);
  const bool has_length = Duration{length} >= 1s;
  if (demuxer.is("lavfi")) return mark_of_graphs_films(place);
  if (demuxer.is("concat") && !has_length) return mark_of_listed_files(place);
  if (demuxer.is("hls") || demuxer.is("dash") || demuxer.is("concat")) return mark_of_timed_list(demuxer);
  const std::int64_t bytes = demuxer.connection() == nullptr ? 0 : avio_size(demuxer.connection());
  return has_length || (!place.is_file && bytes > 0) ? static_cast<std::uint32_t>(length ^ bytes) | 1U : 0;
}

RecordingMarker::RecordingMarker(const Demuxer& demuxer, const InputPlace& place, RecordingStep& step,
                                 bool is_resumed)
    : demuxer_(demuxer), step_(step), marked_until_(kRewrittenBytes), read_until_(kRewrittenBytes) {
  constexpr std::string_view kScheme = "file:";
  if (place.is_file && place.url.starts_with(kScheme) && !demuxer.is("hls") &&
      demuxer.connection() != nullptr)
    file_.open(place.url.substr(kScheme.size()), std::ios::binary);
  RecordingMarks marks{.whole = is_resumed ? 0 : mark_of_whole(demuxer, place)};
  // Two lectures may open with the same title, so only such a header stands for all of a file.
  if (file_.is_open() && header_tells_of_all(demuxer.context()))
    marks.beginning = add_to_mark(static_cast<std::uint32_t>(demuxer.context().duration), 0, kHeaderBytes);
  const std::int64_t size = file_.is_open() ? avio_size(demuxer.connection()) : 0;
  is_marked_by_bytes_ = demuxer.is_transport_stream() && size > 0 && size < end_of_stretch(marked_until_);
  if (is_marked_by_bytes_) marks.whole = add_to_mark(0, 0, size);
  step.set_recording(marks);
  on_read({});
  step.on_opened(monotonic_now(), size);
}

// Gives zero if those bytes cannot be read.
std::uint32_t RecordingMarker::add_to_mark(std::uint32_t mark, std::int64_t from, std::int64_t bytes) {
  Bytes block(static_cast<std::size_t>(bytes));
  file_.clear();
  file_.seekg(from);
  file_.read(reinterpret_cast<char*>(block.data()), bytes);
  return file_ ? av_crc(av_crc_get_table(AV_CRC_32_IEEE), mark, block.data(), block.size()) | 1U : 0;
}

void RecordingMarker::mark_new_stretches() {
  const std::int64_t size = avio_size(demuxer_.connection());
  // A shorter one may be a mere list of other files.
  if (size < kHeaderBytes && !demuxer_.is_transport_stream()) return;
  for (std::int64_t end = 0; (end = end_of_stretch(marked_until_)) <= size; marked_until_ = end) {
    const std::uint32_t mark = add_to_mark(mark_, marked_until_, std::min(end - marked_until_, kSampleBytes));
    if (mark == 0) return;
    mark_ = mark;
    if (std::exchange(is_marked_by_bytes_, false)) step_.forget_whole();
    step_.add_stretch(mark);
  }
}

void RecordingMarker::on_read(Duration length) {
  if (file_.is_open()) {
    mark_new_stretches();
    const std::int64_t position = std::min(avio_tell(demuxer_.connection()), marked_until_);
    for (; end_of_stretch(read_until_) <= position; ++stretches_read_)
      read_until_ = end_of_stretch(read_until_);
  }
  step_.on_read(length, stretches_read_);
}

}  // namespace holdfast::inline media
