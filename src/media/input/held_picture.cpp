#include "media/input/held_picture.h"

#include <algorithm>
#include <cstring>
#include <span>
#include <utility>

#include "media/input/ts_gate.h"

namespace holdfast::inline media {
namespace {

// The packet with the marker may be lost, or a sender may set none.
constexpr Duration kStillTimeWithNoMarker = 3s;
constexpr std::uint8_t kMarkerBit = 0x80;

// FFmpeg has no call that tells of the marker. But it keeps the last packet that it received, in the field
// of libavformat/rtsp.h's RTSPState that comes just before the one which the option rtsp_transport sets.
bool last_packet_is_marked(const AVFormatContext& input) {
  static_assert(LIBAVFORMAT_VERSION_MAJOR <= 61, "check that RTSPState::recvbuf has not moved");
  static const int offset = [] {
    const AVClass* rtsp = av_find_input_format("rtsp")->priv_class;
    return av_opt_find(static_cast<void*>(&rtsp), "rtsp_transport", nullptr, 0, AV_OPT_SEARCH_FAKE_OBJ)
        ->offset;
  }();
  const std::uint8_t* packet = nullptr;
  std::memcpy(static_cast<void*>(&packet), static_cast<const char*>(input.priv_data) + offset - sizeof packet,
              sizeof packet);
  return packet != nullptr && (packet[1] & kMarkerBit) != 0;
}

}  // namespace

void HeldPicture::look(const AVFormatContext& input, Duration waited_since_last_look) {
  waited_ += waited_since_last_look;
  const std::span streams(input.streams, input.nb_streams);
  const auto video = std::ranges::find(streams, AVMEDIA_TYPE_VIDEO,
                                       [](auto* stream) { return stream->codecpar->codec_type; });
  const AVCodecParserContext* parser = video == streams.end() ? nullptr : av_stream_get_parser(*video);
  if (parser == nullptr) {
    parsed_bytes_ = 0;
  } else if (parser->cur_offset != parsed_bytes_) {
    if (parsed_bytes_ == 0) first_stamp_ = parser->cur_frame_pts[parser->cur_frame_start_index];
    parsed_bytes_ = parser->cur_offset;
    is_marked_ = last_packet_is_marked(input);
    waited_ = {};
  }
}

void HeldPicture::restore_stamp(AVPacket& picture) {
  const std::int64_t stamp = std::exchange(first_stamp_, AV_NOPTS_VALUE);
  if (picture.pts == AV_NOPTS_VALUE) picture.pts = stamp;
}

// A sender that stalls in the middle of a picture must not have it cut short.
bool HeldPicture::is_still() const {
  return parsed_bytes_ != 0 && waited_ >= (is_marked_ ? kStillTime : kStillTimeWithNoMarker);
}

}  // namespace holdfast::inline media
