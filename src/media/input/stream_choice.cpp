#include "media/input/stream_choice.h"

#include <algorithm>
#include <span>

namespace holdfast::inline media {
namespace {

// In packets of the others, which is several seconds. A stream may be listed and never sent.
constexpr int kMaxPassedOver = 500;

// A DASH manifest may offer the same lecture at several sizes, each with sound of its own.
int best_of_renditions(AVFormatContext& input, AVMediaType type) {
  const std::span streams(input.streams, input.nb_streams);
  const auto largest = std::ranges::max_element(streams, {}, [](auto* stream) {
    return std::int64_t{stream->codecpar->width} * stream->codecpar->height;
  });
  if (largest == streams.end() || (*largest)->codecpar->width == 0) return -1;
  const int index = (*largest)->index;
  return type == AVMEDIA_TYPE_VIDEO ? index : av_find_best_stream(&input, type, -1, index, nullptr, 0);
}

}  // namespace

// FFmpeg prefers the stream of which it has seen most, and does not count sound whose rate it has yet to
// learn.
const AVStream* preferred_stream(const Demuxer& demuxer, const InputPlace& place, AVMediaType type) {
  AVFormatContext& input = demuxer.context();
  const std::span streams(input.streams, input.nb_streams);
  const bool goes_by_order = place.kind == InputKind::kNetwork ||
                             (demuxer.is_transport_stream() && (!place.is_file || demuxer.is_playlist()));
  int best = -1;
  if (demuxer.is("dash")) {
    best = best_of_renditions(input, type);
  } else if (!goes_by_order) {
    best = av_find_best_stream(&input, type, -1, -1, nullptr, 0);
  }
  if (best >= 0) return streams[best];
  const auto first =
      std::ranges::find(streams, type, [](auto* stream) { return stream->codecpar->codec_type; });
  return first == streams.end() ? nullptr : *first;
}

bool StreamChoice::turns_to(const AVPacket& packet, const Demuxer& demuxer, const InputPlace& place) {
  const AVStream& stream = *demuxer.context().streams[packet.stream_index];
  if (generation_ == demuxer.generation()) return false;
  if (&stream != preferred_stream(demuxer, place, stream.codecpar->codec_type) &&
      ++passed_over_ <= kMaxPassedOver)
    return false;
  generation_ = demuxer.generation();
  index_ = stream.index;
  passed_over_ = 0;
  return true;
}

}  // namespace holdfast::inline media
