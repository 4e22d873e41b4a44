#pragma once

#include <array>

#include "base/recent_minimum.h"

namespace holdfast {

// How long after the quickest possible arrival a frame is shown: long enough for nearly all of them on this
// link.
class PlayoutDelay {
 public:
  void set_round_trip(Duration round_trip) { round_trip_ = round_trip; }
  // Before there are samples, a lossy link is given room for a few resends.
  void expect_loss(double loss);
  void on_arrival(Instant now, Duration lateness);

  [[nodiscard]] Duration value() const { return delay_; }
  // Most frames arrive sooner than this.
  [[nodiscard]] Duration usual_limit() const { return usual_; }
  // Any later, and it is catching up rather than watching.
  [[nodiscard]] Duration limit() const;

 private:
  void add(Duration sample);

  std::array<std::int32_t, 256> samples_us_{};
  RecentMinimum earliness_{30s};
  std::size_t count_ = 0;
  Duration round_trip_{};
  Duration usual_{};
  Duration target_{};
  Duration delay_{};
  Instant catching_up_until_ = kLongAgo;
};

}  // namespace holdfast
