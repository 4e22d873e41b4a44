#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "core/base/time.h"
#include "media/input/ffmpeg.h"

namespace holdfast::inline media {

// Of a master playlist's lists, FFmpeg reads the one with the lowest timestamp. So when the timestamps start
// again, the first list to get there would be read alone. This finds that joint, for all to begin at anew.
class RenditionJoint {
 public:
  // For each packet. True if it goes back in time.
  bool is_reached(const AVPacket& packet, const AVFormatContext& input);
  // Before each opening, which asks for its lists in the same order.
  void start_search() { found_numbers_.clear(); }
  // A media playlist's text from that joint on, or none if it does not mark it.
  std::optional<std::string> from_joint(const std::string& text, bool is_live);
  // The lists have been opened there.
  void pass();

 private:
  std::map<int, std::int64_t> stamps_;  // the last of each stream, at 90 kHz
  std::map<int, Duration> played_;      // since the last joint
  Duration last_joint_{};               // by the lengths that the lists state
  Duration found_{};
  // Of the segment after the joint, in each list.
  std::vector<std::int64_t> last_numbers_;
  std::vector<std::int64_t> found_numbers_;
};

}  // namespace holdfast::inline media
