#pragma once

#include <optional>

#include "core/base/time.h"
#include "media/input/ffmpeg.h"

namespace holdfast::inline media {

// Gives packets timestamps, in microseconds, that run on where recordings were joined or a sender restarted.
// Both tracks move by the same amount at a joint, so sound stays with its picture.
class Splicer {
 public:
  // Returns false for a packet that has no place of its own: one that an edit hides, or sound that has no
  // timestamp and follows on from the last. A live sender's timestamps cannot gain much on the time that has
  // `passed` since its last packet.
  bool restamp(AVPacket& packet, const AVFormatContext& input, std::optional<Duration> passed);
  [[nodiscard]] int joints() const { return joints_; }
  // What it has added to that track's last stamp.
  [[nodiscard]] Duration offset(bool is_video) const { return (is_video ? pictures_ : sound_).offset; }

 private:
  struct Line {
    Duration offset{};
    int joint = 0;  // which one set the offset
    std::optional<Duration> last;
    Duration end = Duration::min();
  };

  void choose_offset(Line& own, const Line& other, Duration stamp, const AVInputFormat& format,
                     std::optional<Duration> passed);

  Line pictures_;
  Line sound_;
  int joints_ = 0;
};

}  // namespace holdfast::inline media
