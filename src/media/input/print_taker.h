#pragma once

#include <optional>

#include "media/av1/recording_prints.h"
#include "media/input/ffmpeg.h"

namespace holdfast::inline media {

std::uint32_t print_of(const AVPacket& packet);

// Takes the print of a recording's first picture in each second.
class PrintTaker {
 public:
  PrintTaker(const AVFormatContext& input, const AVStream& pictures, RecordingPrints& prints);

  // With the timeline's timestamps.
  void on_picture(const AVPacket& packet);

 private:
  RecordingPrints& prints_;
  std::optional<Duration> first_;
  Duration due_{};
  // Until another picture follows, since the last one of a short copy may be cut short itself.
  std::optional<std::pair<Duration, std::uint32_t>> unproven_;
};

}  // namespace holdfast::inline media
