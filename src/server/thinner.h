#pragma once

#include <cstdint>

#include "base/time.h"
#include "wire/frame.h"

namespace holdfast {

// Chooses the deepest level of frames that a relay sends. Each level that is left out halves the frame rate,
// and no frame that is still sent needs it.
class Thinner {
 public:
  // `use` is the share of its CPU or of its link that the relay takes, whichever is larger. A relay that is
  // within its capacity has only met a burst, which passes.
  void update(Instant now, double use, bool is_over_capacity) {
    if (use > kRoomForNextLevel && is_over_capacity) tight_at_ = now;
    if (use > kNearlyFull && is_over_capacity && level_ > kShallowest) {
      --level_;
    } else if (now - tight_at_ > kCalm && level_ < kDeepestLevel) {
      ++level_;
      tight_at_ = now;
    }
  }

  [[nodiscard]] std::uint8_t deepest_level() const { return level_; }

 private:
  static constexpr double kNearlyFull = 0.9;
  static constexpr double kRoomForNextLevel = 0.6;
  static constexpr Duration kCalm = 1s;
  // The spine alone leaves gaps of up to half a second.
  static constexpr std::uint8_t kShallowest = 1;

  std::uint8_t level_ = kDeepestLevel;
  Instant tight_at_ = kLongAgo;
};

}  // namespace holdfast
