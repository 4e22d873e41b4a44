#pragma once

#include <optional>
#include <string_view>

#include "core/base/time.h"
#include "media/input/ffmpeg.h"
#include "media/input/input_place.h"

namespace holdfast::inline media {

// In seconds. None while the manifest is live.
std::optional<double> length_of_closed_manifest(std::string_view text);

// Finds the end of live DASH. FFmpeg goes on waiting for segments after the manifest has been closed.
class DashEnd {
 public:
  void on_packet(const AVPacket& packet, const AVFormatContext& input);
  // While there is nothing to play. Now and then it fetches the manifest, which blocks for a moment.
  void look(const InputPlace& place);
  [[nodiscard]] bool is_reached() const { return is_reached_; }

 private:
  double furthest_s_ = 0;
  Instant looks_at_ = kLongAgo;
  bool is_reached_ = false;
};

}  // namespace holdfast::inline media
