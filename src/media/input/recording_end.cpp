#include "media/input/recording_end.h"

#include <fmt/format.h>

#include <algorithm>

namespace holdfast::inline media {
namespace {

constexpr double kMaxShortfallSeconds = 2;

// None if it is a guess, or if the timestamps may start again.
std::optional<Duration> stated_length(const AVFormatContext& input) {
  const bool is_stated = input.duration > 0 &&
                         input.duration_estimation_method == AVFMT_DURATION_FROM_STREAM &&
                         (input.iformat->flags & AVFMT_TS_DISCONT) == 0;
  return is_stated ? std::optional(Duration{input.duration}) : std::nullopt;
}

}  // namespace

void RecordingEnd::on_packet(const AVPacket& packet, const AVFormatContext& input) {
  const double ticks =
      static_cast<double>(std::max(packet.pts, packet.dts)) + static_cast<double>(packet.duration);
  furthest_s_ = std::max(furthest_s_, ticks * av_q2d(input.streams[packet.stream_index]->time_base));
}

void RecordingEnd::on_picture(const AVPacket& packet) {
  if (last_picture_ > Duration{packet.pts}) return;
  last_picture_ = Duration{packet.pts};
  last_length_ = Duration{packet.duration};
}

// With B-frames, a packet may bear another picture's length.
std::optional<Duration> RecordingEnd::of_pictures(const AVFormatContext& input) const {
  if (!last_picture_) return std::nullopt;
  const Duration start{std::max<std::int64_t>(input.start_time, 0)};
  return std::min(*last_picture_ + last_length_ - start, stated_length(input).value_or(Duration::max())) +
         start;
}

tl::expected<void, std::string> RecordingEnd::check_is_whole(const AVFormatContext& input,
                                                             std::int64_t file_bytes) const {
  // MPEG-TS states no length, but a whole file has whole packets.
  std::int64_t packet_bytes = 0;
  if (file_bytes > 0 && av_opt_get_int(input.priv_data, "ts_packetsize", 0, &packet_bytes) >= 0 &&
      packet_bytes > 0 && file_bytes % packet_bytes != 0) {
    return tl::unexpected<std::string>("it is cut short in the middle of a packet");
  }
  const double length_s = to_seconds(stated_length(input).value_or(Duration{}));
  if (furthest_s_ + kMaxShortfallSeconds >= length_s) return {};
  return tl::unexpected(fmt::format("it is cut short at {:.0f} s of {:.0f}", furthest_s_, length_s));
}

}  // namespace holdfast::inline media
