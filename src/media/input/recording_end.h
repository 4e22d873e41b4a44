#pragma once

#include <optional>
#include <string>
#include <tl/expected.hpp>

#include "core/base/time.h"
#include "media/input/ffmpeg.h"

namespace holdfast::inline media {

// Finds where a recording ends, by its packets and by its header.
class RecordingEnd {
 public:
  // For every packet, with the timestamps that the file gave it.
  void on_packet(const AVPacket& packet, const AVFormatContext& input);
  // For each picture that is played, with the timeline's.
  void on_picture(const AVPacket& packet);

  // The timestamp until which the last picture stays.
  [[nodiscard]] std::optional<Duration> of_pictures(const AVFormatContext& input) const;
  [[nodiscard]] tl::expected<void, std::string> check_is_whole(const AVFormatContext& input,
                                                               std::int64_t file_bytes) const;

 private:
  double furthest_s_ = 0;
  std::optional<Duration> last_picture_;
  Duration last_length_{};
};

}  // namespace holdfast::inline media
