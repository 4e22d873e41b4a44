#include "media/input/stream_choice.h"

#include <algorithm>
#include <span>
#include <utility>

namespace holdfast::inline media {
namespace {

// In packets of the others, which is several seconds. A stream may be listed and never sent.
constexpr int kMaxPassedOver = 500;
// In packets of the chosen stream. One that is sent beside it pauses for less, though sound comes in bunches.
constexpr int kPicturesOfAClip = 10;
constexpr int kSoundOfAClip = 40;

// A playlist may offer the same lecture at several sizes, each with sound of its own.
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
  const bool goes_by_order =
      place.kind == InputKind::kNetwork || (demuxer.is_transport_stream() && !place.is_file);
  int best = -1;
  if (demuxer.is("hls") || demuxer.is("dash")) {
    best = best_of_renditions(input, type);
  } else if (!goes_by_order) {
    best = av_find_best_stream(&input, type, -1, -1, nullptr, 0);
  }
  if (best >= 0) return streams[best];
  const auto first =
      std::ranges::find(streams, type, [](auto* stream) { return stream->codecpar->codec_type; });
  return first == streams.end() ? nullptr : *first;
}

void leave_other_renditions(const Demuxer& demuxer, const InputPlace& place) {
  const AVFormatContext& input = demuxer.context();
  if (!demuxer.is("hls") || input.nb_programs < 2) return;
  const AVStream* pictures = preferred_stream(demuxer, place, AVMEDIA_TYPE_VIDEO);
  const AVStream* sound = preferred_stream(demuxer, place, AVMEDIA_TYPE_AUDIO);
  for (AVStream* stream : std::span(input.streams, input.nb_streams)) {
    if (stream != pictures && stream != sound) stream->discard = AVDISCARD_ALL;
  }
}

// A clip with other PIDs is over. What comes first was held by FFmpeg since before the clip.
bool StreamChoice::is_back(const AVPacket& packet, bool is_video) {
  if (packet.stream_index == index_) {
    for (auto& [index, left] : left_) left = {.silence = left.silence + 1};
    return false;
  }
  const auto found = left_.find(packet.stream_index);
  if (found == left_.end()) return false;
  Left& left = found->second;
  if (left.silence < (is_video ? kPicturesOfAClip : kSoundOfAClip)) {
    left.silence = 0;
    return false;
  }
  return std::exchange(left.has_returned, true) && (packet.flags & AV_PKT_FLAG_KEY) != 0;
}

bool StreamChoice::turns_to(const AVPacket& packet, const Demuxer& demuxer, const InputPlace& place) {
  const AVFormatContext& input = demuxer.context();
  const AVStream& stream = *input.streams[packet.stream_index];
  const bool is_video = stream.codecpar->codec_type == AVMEDIA_TYPE_VIDEO;
  if (stream.discard == AVDISCARD_ALL) return false;
  // A playlist's segments do not pass the gate, so their new tables show only as more streams.
  const bool turns = generation_ == demuxer.generation()
                         ? demuxer.is("hls") && (stream.index >= streams_known_ || is_back(packet, is_video))
                         : &stream == preferred_stream(demuxer, place, stream.codecpar->codec_type) ||
                               ++passed_over_ > kMaxPassedOver;
  if (!turns) return false;
  left_[index_] = {};
  left_.erase(stream.index);
  if (generation_ != demuxer.generation()) left_.clear();
  generation_ = demuxer.generation();
  index_ = stream.index;
  streams_known_ = static_cast<int>(input.nb_streams);
  passed_over_ = 0;
  return true;
}

}  // namespace holdfast::inline media
