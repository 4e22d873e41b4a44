#pragma once

#include <optional>

#include "core/base/time.h"

namespace holdfast::inline media {

// Tells a live sender from a recording that is being downloaded. A live one may open with a backlog, and may
// be late at times, but it keeps coming back to the same pace and never gains on it.
class SenderPace {
 public:
  // For the first packet, and then for each window of time. `earliest` is the least of its packets' arrivals
  // less their timestamps. If the reader `was_blocked`, it was not the sender who set the pace.
  bool keeps_to_real_time(Instant earliest, bool was_blocked);

 private:
  std::optional<Instant> last_;
  Instant record_ = kNever;
  bool has_backlog_ = true;
  Duration gained_{};
  int steady_windows_ = 0;
};

}  // namespace holdfast::inline media
