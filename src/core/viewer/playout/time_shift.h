#pragma once

#include <cstddef>

#include "core/base/recent_minimum.h"
#include "core/base/terms.h"
#include "core/base/token_bucket.h"

namespace holdfast::inline core {

// How long after its quickest possible arrival everything is played, where the link is too long or too thin
// to be live. The picture then has time to arrive whole, and the sound waits for it.
//
// A link that has once been near and quick never gets a shift, so no passing fault leaves a viewer behind.
class TimeShift {
 public:
  TimeShift();

  void on_handshake(Duration took, Carrier carrier);
  void on_round_trip(Instant now, Duration at_most);
  void on_piece(Instant now, std::size_t bytes, Carrier carrier);
  // For each spine frame or key that takes the picture further.
  void on_step(Instant now, std::size_t bytes, Duration lateness);

  // Zero for a viewer who watches live.
  [[nodiscard]] Duration value() const {
    return std::max(for_distance_, is_quick_ ? Duration{} : for_speed_);
  }

 private:
  [[nodiscard]] bool is_far(Instant now) const;

  Duration handshake_trip_ = Duration::max();
  Duration round_trip_ = Duration::max();
  std::size_t samples_ = 0;
  Instant first_timed_at_ = kNever;
  Instant timed_at_ = kLongAgo;
  Duration for_distance_{};

  TokenBucket thin_link_;  // it runs dry if more arrives than one could carry
  Carrier carrier_{};
  Instant first_piece_at_ = kNever;   // by that carrier
  bool has_had_large_frame_ = false;  // likewise
  bool is_quick_ = false;
  RecentMinimum earliness_{30s};
  Instant stepped_at_ = kLongAgo;
  Duration for_speed_{};
};

}  // namespace holdfast::inline core
