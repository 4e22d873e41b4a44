#include "media/input/stream_choice.h"

#include <algorithm>
#include <span>

namespace holdfast::inline media {
namespace {

// In packets of the others, which is several seconds. A stream may be listed and never sent.
constexpr int kMaxPassedOver = 500;

}  // namespace

// FFmpeg prefers the stream of which it has seen most, and does not count sound whose rate it has yet to
// learn.
const AVStream* preferred_stream(const Demuxer& demuxer, const InputPlace& place, AVMediaType type) {
  AVFormatContext& input = demuxer.context();
  const std::span streams(input.streams, input.nb_streams);
  const bool goes_by_order =
      place.kind == InputKind::kNetwork || (demuxer.is_transport_stream() && !place.is_file);
  const int best = goes_by_order ? -1 : av_find_best_stream(&input, type, -1, -1, nullptr, 0);
  if (best >= 0) return streams[best];
  const auto first =
      std::ranges::find(streams, type, [](auto* stream) { return stream->codecpar->codec_type; });
  return first == streams.end() ? nullptr : *first;
}

bool StreamChoice::turns_to(const AVStream& stream, const Demuxer& demuxer, const InputPlace& place) {
  const AVFormatContext& input = demuxer.context();
  // A playlist's segments do not pass the gate, so their new tables show only as more streams.
  const bool turns = generation_ == demuxer.generation()
                         ? stream.index >= streams_known_ && input.iformat == av_find_input_format("hls")
                         : &stream == preferred_stream(demuxer, place, stream.codecpar->codec_type) ||
                               ++passed_over_ > kMaxPassedOver;
  if (!turns) return false;
  generation_ = demuxer.generation();
  index_ = stream.index;
  streams_known_ = static_cast<int>(input.nb_streams);
  passed_over_ = 0;
  return true;
}

}  // namespace holdfast::inline media
