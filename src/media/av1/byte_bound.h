#pragma once

#include <algorithm>
#include <cstddef>

#include "core/base/terms.h"
#include "core/base/tight_booking.h"
#include "core/base/time.h"
#include "core/base/token_bucket.h"

namespace holdfast::inline media {

// In any span of time the frames take no more than the cap allows for that span and one window. So a link
// that carries the cap brings each frame within a window, which is what viewers have in hand.
class ByteBound {
 public:
  // A playout that is shorter than usual accepts some gaps, and should not cost sharpness too. A longer one
  // first gives time to code and repair a frame, and only then lets it grow.
  ByteBound(double max_mbps, Duration playout)
      : burst_(max_mbps * 1e6 / 8 *
               to_seconds(std::max(playout - (kTightPlayout - kDefaultPlayout), kDefaultPlayout))),
        bucket_(max_mbps * 1e6 / 8, burst_),
        before_last_(bucket_) {}

  // The largest frame.
  [[nodiscard]] double burst() const { return burst_; }
  [[nodiscard]] double room(Instant now) const { return std::max(0.0, bucket_.tokens(now)); }
  // The first instant with room for so much, or for a whole burst.
  [[nodiscard]] Instant room_at(double bytes) const { return bucket_.ready_at(bytes); }

  // For a frame that is ready now. Returns when it may leave.
  Instant spend(Instant now, double bytes) {
    before_last_ = bucket_;
    last_bytes_ = bytes;
    return postpone_last(now);
  }

  // The last frame was ready only then, and the link could not use the time that it took to make.
  Instant postpone_last(Instant ready_at) {
    bucket_ = before_last_;
    const Instant leaves_at = std::max(ready_at, room_at(last_bytes_));
    bucket_.spend(leaves_at, last_bytes_);
    return leaves_at;
  }

 private:
  double burst_;
  TokenBucket bucket_;
  TokenBucket before_last_;
  double last_bytes_ = 0;
};

}  // namespace holdfast::inline media
