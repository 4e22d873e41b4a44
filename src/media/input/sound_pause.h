#pragma once

#include <optional>

#include "core/base/time.h"

namespace holdfast::inline media {

// A live sender whose sound pauses may keep its last bunch until the sound goes on. To delay the input until
// that is in time would stop the picture for as long as the pause, and cost as much speech afterwards.
class SoundPause {
 public:
  // For each packet of sound, with the timestamp of the newest picture.
  bool has_waited_it_out(Duration sound, Duration picture, Instant now);

 private:
  struct Packet {
    Duration sound;
    Duration picture;
    Instant read;
  };

  std::optional<Packet> last_;
  std::optional<Duration> unexplained_wait_;  // the sound's timestamp at a long wait that no hole followed
  Duration paused_until_ = Duration::min();
};

}  // namespace holdfast::inline media
