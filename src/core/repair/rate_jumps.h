#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "core/base/time.h"

namespace holdfast::inline core {

// Lets a rate that was cut go straight back to the speed that the link is proven to have. A shared radio or a
// policer is as quick for one burst and no more, so each jump that fails doubles the wait for the next.
class RateJumps {
 public:
  // A link that is far quicker than when the last jump failed has changed, and need not wait.
  [[nodiscard]] bool allow(Instant now, double proven) const {
    return now >= next_at_ || proven > 1.5 * failed_at_speed_;
  }

  [[nodiscard]] bool failed_lately(Instant now) const { return now - next_at_ <= 10s; }

  void on_jump(Instant now, double from, double proven) {
    if (!trial_) trial_ = {.began = now, .from = from};
    trial_->proven = proven;
  }

  // Returns the rate from before the jumps, if this cut comes so soon that they have failed.
  std::optional<double> on_cut(Instant now) {
    const std::optional<Trial> trial = std::exchange(trial_, std::nullopt);
    if (!trial || now - trial->began >= 1s) return std::nullopt;
    wait_ = failed_lately(now) ? std::min<Duration>(2 * wait_, 32s) : 1s;
    next_at_ = now + wait_;
    failed_at_speed_ = trial->proven;
    return trial->from;
  }

 private:
  // The jumps since the last cut.
  struct Trial {
    Instant began;
    double from = 0;  // bytes a second
    double proven = 0;
  };

  std::optional<Trial> trial_;
  Instant next_at_ = kLongAgo;
  Duration wait_{};
  double failed_at_speed_ = 0;
};

}  // namespace holdfast::inline core
