#pragma once

#include <algorithm>
#include <cstdint>

#include "core/base/time.h"
#include "core/wire/frame.h"

namespace holdfast::inline core {

// Chooses the deepest level of frames that a relay sends. Each level that is left out halves the frame rate,
// and no frame that is still sent needs it.
class FrameDropper {
 public:
  // `use` is the share of its CPU or of its link that the relay takes, whichever is larger. A relay that is
  // within its capacity has only met a burst, which passes.
  void update(Instant now, double use, bool is_over_capacity) {
    const bool is_full = is_over_capacity && use > kNearlyFull;
    if (!is_full) not_full_at_ = now;
    if (is_over_capacity && std::min(use, last_use_) > kRoomForNextLevel) tight_at_ = now;
    last_use_ = use;
    if (now - not_full_at_ >= kBurst && level_ > kShallowest) {
      --level_;
      not_full_at_ = tight_at_ = now;
    } else if (now - tight_at_ >= kCalm && level_ < kDeepestLevel) {
      ++level_;
      tight_at_ = now;
    }
  }

  [[nodiscard]] std::uint8_t deepest_level() const { return level_; }

 private:
  static constexpr double kNearlyFull = 0.95;
  static constexpr double kRoomForNextLevel = 0.7;
  static constexpr Duration kBurst = 400ms;
  static constexpr Duration kCalm = 2s;
  // The spine alone leaves gaps of up to half a second.
  static constexpr std::uint8_t kShallowest = 1;

  std::uint8_t level_ = kDeepestLevel;
  double last_use_ = 0;
  Instant not_full_at_ = kLongAgo;
  Instant tight_at_ = kLongAgo;
};

}  // namespace holdfast::inline core
