#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "core/base/time.h"
#include "media/input/ffmpeg.h"

namespace holdfast::inline media {

// Of an opening that FFmpeg has analysed. It reads nothing of a list whose timestamps lie far ahead.
bool tracks_begin_together(const AVFormatContext& input);

// Of a master playlist's lists, FFmpeg reads the one with the lowest timestamp. So when the timestamps start
// again, the first list to get there would be read alone. This finds that joint, for all to begin at anew.
class RenditionJoint {
 public:
  // For each packet. True if it goes back in time.
  bool is_reached(const AVPacket& packet, const AVFormatContext& input);
  // Before each opening, which asks for its lists in the same order.
  void start_search();
  // A media playlist's text that makes FFmpeg begin at that joint, or none if it does not mark it.
  std::optional<std::string> from_joint(const std::string& text, bool is_live);
  // Not only later ones: some list has it just where the timestamps went back.
  [[nodiscard]] bool is_found() const { return is_found_; }
  // An opening that began each live list so many segments from its end may have them on either side of it.
  [[nodiscard]] bool may_part_lists(std::int64_t from_end) const;
  // The lists have been opened there. Those that had not come to it are read on in the opening before.
  void begin_tails(const AVPacket& first_beyond, const AVFormatContext& before);
  [[nodiscard]] bool has_tails() const { return !tails_.empty(); }
  // For each packet of that opening. False if it lies beyond the joint.
  bool is_of_tail(const AVPacket& packet, const AVFormatContext& before);
  // The new opening is read from now on.
  void pass();

 private:
  // A joint in one list.
  struct Place {
    std::int64_t number = -1;  // of the segment after it
    Duration at{};             // by the lengths that the list states
    std::int64_t beyond = 0;   // how many segments follow it
  };

  std::map<int, std::int64_t> stamps_;  // the last of each stream, at 90 kHz
  std::map<int, Duration> played_;      // since the last joint
  Duration last_step_{};
  std::map<int, Duration> tails_;  // how far each may be played, at most
  unsigned streams_ = 0;           // as the tails began
  std::vector<Place> last_;
  std::vector<Place> found_;
  bool is_found_ = false;
};

}  // namespace holdfast::inline media
