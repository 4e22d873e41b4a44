#pragma once

#include "core/base/recent_minimum.h"
#include "core/base/terms.h"

namespace holdfast::inline core {

// How long after its quickest possible arrival a frame is shown: what is left of the operator's budget, or
// more if this link needs it.
class PlayoutDelay {
 public:
  void on_link(Instant now, Duration round_trip, Duration budget, Carrier carrier);
  void on_arrival(Duration lateness);

  [[nodiscard]] Duration value() const;
  // Half of the frames arrive sooner than this.
  [[nodiscard]] Duration usual() const { return median_; }
  [[nodiscard]] Duration round_trip() const { return round_trip_.empty() ? Duration{} : round_trip_.value(); }

 private:
  RecentMinimum round_trip_;
  Duration planned_{};
  Duration median_{};
  Duration high_{};  // nine frames in ten arrive sooner
};

}  // namespace holdfast::inline core
