#include "media/input/held_picture.h"

#include <algorithm>
#include <span>
#include <utility>

#include "media/input/ts_gate.h"

namespace holdfast::inline media {
namespace {

// The bounds on what a sender puts in a full packet. More than that was several packets.
constexpr std::int64_t kLeastFullBytes = 500;
constexpr std::int64_t kMostFullBytes = 1472;
// A first fragment gains a start code and a header.
constexpr std::int64_t kHeaderBytes = 8;

}  // namespace

void HeldPicture::look(const AVFormatContext& input, Duration waited_since_last_look) {
  waited_ += waited_since_last_look;
  const std::span streams(input.streams, input.nb_streams);
  const auto video = std::ranges::find(streams, AVMEDIA_TYPE_VIDEO,
                                       [](auto* stream) { return stream->codecpar->codec_type; });
  const AVCodecParserContext* parser = video == streams.end() ? nullptr : av_stream_get_parser(*video);
  if (parser == nullptr) {
    parsed_bytes_ = last_fragment_ = 0;
  } else if (parser->cur_offset != parsed_bytes_) {
    if (parsed_bytes_ == 0) first_stamp_ = parser->cur_frame_pts[parser->cur_frame_start_index];
    last_fragment_ = parser->cur_offset - std::exchange(parsed_bytes_, parser->cur_offset);
    if (last_fragment_ <= kMostFullBytes) full_fragment_ = std::max(full_fragment_, last_fragment_);
    waited_ = {};
  }
}

void HeldPicture::restore_stamp(AVPacket& picture) {
  const std::int64_t stamp = std::exchange(first_stamp_, AV_NOPTS_VALUE);
  if (picture.pts == AV_NOPTS_VALUE) picture.pts = stamp;
}

// A sender that stalls in the middle of a picture must not have it cut short. Only a last fragment is not
// full.
bool HeldPicture::is_still() const {
  return waited_ >= kStillTime && last_fragment_ > 0 &&
         last_fragment_ < std::max(kLeastFullBytes, full_fragment_ - kHeaderBytes);
}

}  // namespace holdfast::inline media
