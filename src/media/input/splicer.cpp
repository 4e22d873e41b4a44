#include "media/input/splicer.h"

#include <algorithm>
#include <string_view>

#include "media/av1/capturer.h"

namespace holdfast::inline media {
namespace {

constexpr Duration kMaxStepBack = 500ms;
// In a format whose timestamps may leap, such as MPEG-TS, a longer hole in the sound is not waited out.
constexpr Duration kMaxHole = 10s;
// Without sound, a hole may be a screen that stood still.
constexpr Duration kMaxStill = 20min;
// A live input whose timestamps leap further would stand still for as long.
constexpr Duration kMaxLiveLeap = 2s;
// RTCP moves each of a camera's tracks to its true time, and that is no joint.
constexpr Duration kMaxCorrection = 5s;
// How far apart muxers let the tracks get.
constexpr Duration kInterleave = 1s;
// Real timestamps are far smaller, and sums of these cannot overflow.
constexpr std::int64_t kMaxStamp = std::int64_t{1} << 56;

bool is_usable(std::int64_t stamp) {
  return stamp > -kMaxStamp && stamp < kMaxStamp;
}

}  // namespace

bool Splicer::restamp(AVPacket& packet, const AVFormatContext& input, std::optional<Duration> passed) {
  const AVStream& stream = *input.streams[packet.stream_index];
  const bool is_video = stream.codecpar->codec_type == AVMEDIA_TYPE_VIDEO;
  Line& own = is_video ? pictures_ : sound_;
  const Line& other = is_video ? sound_ : pictures_;
  // MPEG-TS stamps only the first frame of each bunch of sound. The decoder finds how long the others are.
  if (!is_video && own.last && packet.pts == AV_NOPTS_VALUE) return false;

  av_packet_rescale_ts(&packet, stream.time_base, {1, AV_TIME_BASE});
  if (!is_usable(packet.dts)) packet.dts = packet.pts;
  if (!is_usable(packet.dts)) packet.dts = own.last ? (own.end - own.offset).count() : 0;
  if (!is_usable(packet.pts)) packet.pts = packet.dts;
  if (packet.duration <= 0 || !is_usable(packet.duration)) packet.duration = kCapturePeriod.count();
  // A trimmed file keeps the frames that others are predicted from. The decoder drops their output.
  const bool is_hidden = (packet.flags & AV_PKT_FLAG_DISCARD) != 0;
  // Matroska has no times of decoding, so slides with B-frames step back by seconds. A file is joined at a
  // key.
  const bool may_be_reordered = is_video && !passed && (packet.flags & AV_PKT_FLAG_KEY) == 0 &&
                                (input.iformat->flags & AVFMT_TS_DISCONT) == 0;
  if (!is_hidden && !may_be_reordered && (own.last || other.last)) {
    choose_offset(own, other, Duration{packet.dts}, *input.iformat, passed);
  }
  packet.dts += own.offset.count();
  packet.pts += own.offset.count();
  if (is_hidden) return false;
  own.last = Duration{packet.dts};
  own.end = Duration{packet.dts + packet.duration};
  return true;
}

// The first track to reach a joint sets the offset, and the other takes it when its own packets get there.
void Splicer::choose_offset(Line& own, const Line& other, Duration stamp, const AVInputFormat& format,
                            std::optional<Duration> passed) {
  const bool may_leap = (format.flags & AVFMT_TS_DISCONT) != 0;
  const Duration correction = std::string_view(format.name) == "rtsp" ? kMaxCorrection : 0s;
  const Duration end = std::max(own.end, other.end);
  const Duration max_hole = sound_.end > end - kInterleave ? kMaxHole : kMaxStill;
  const auto fits = [&](Duration offset) {
    return (!own.last || stamp + offset >= *own.last - kMaxStepBack - correction) &&
           (!own.last || !passed || stamp + offset <= end + *passed + kMaxLiveLeap + correction) &&
           (!may_leap || stamp + offset <= end + max_hole);
  };
  const auto distance = [&](Duration offset) { return std::chrono::abs(stamp + offset - end); };
  const bool is_past_joint =
      other.joint > own.joint && distance(other.offset) < std::max(distance(own.offset), kInterleave);

  if (fits(other.offset) && (is_past_joint || !fits(own.offset))) {
    own.offset = other.offset;
    own.joint = other.joint;
  } else if (!fits(own.offset)) {
    own.offset = end - stamp;
    own.joint = ++joints_;
  }
}

}  // namespace holdfast::inline media
