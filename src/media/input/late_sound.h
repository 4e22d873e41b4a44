#pragma once

#include <optional>

#include "core/base/time.h"

namespace holdfast::inline media {

// Gives a live input's sound its times. Sound that comes after its time is never dropped: it is played at
// once, and the next pause brings it back in step. A sender may keep the end of a phrase until the next one
// begins, so lateness calls for a longer delay only once later sound has carried on from it with no pause.
class LateSound {
 public:
  struct Frame {
    Duration stamp;
    Duration length;
    Instant read;
    Instant due;  // by the input's delay
  };
  struct Time {
    Instant at;
    Duration longer_delay{};  // that the input needs from now on
  };

  Time place(const Frame& frame);
  // The delay has fallen, so what was played is ahead of what comes.
  void forget() { *this = {}; }

 private:
  // Of unbroken sound that is late.
  struct Run {
    Instant read;  // its first frame
    Duration lateness;
    Duration carried_on{};
  };

  Duration next_stamp_{};
  Instant played_until_ = kLongAgo;
  std::optional<Run> run_;
};

}  // namespace holdfast::inline media
