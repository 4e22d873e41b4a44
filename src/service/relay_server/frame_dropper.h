#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "core/base/time.h"
#include "core/wire/frame.h"

namespace holdfast::inline service {

// Chooses the deepest level of frames that a relay sends. Each level that is left out halves the frame rate,
// and no frame that is still sent needs it. The viewers beyond its capacity lose all that they can before the
// others lose any.
class FrameDropper {
 public:
  // `use` is the share of its CPU or of its link that the relay takes, whichever is larger. A relay that is
  // within its capacity has only met a burst, which passes.
  void update(Instant now, double use, bool is_over_capacity) {
    const bool is_full = is_over_capacity && use > kNearlyFull;
    if (!is_full) not_full_at_ = now;
    if (is_over_capacity && std::min(use, last_use_) > kRoomForNextLevel) tight_at_ = now;
    last_use_ = use;
    if (now - not_full_at_ >= kBurst && step_ + 1 < kSteps.size()) {
      ++step_;
      not_full_at_ = tight_at_ = now;
    } else if (now - tight_at_ >= kCalm && step_ > 0) {
      --step_;
      tight_at_ = now;
    }
  }

  [[nodiscard]] std::uint8_t deepest_level() const { return kSteps.at(step_).beyond_seats; }
  [[nodiscard]] std::uint8_t deepest_level_in_seats() const { return kSteps.at(step_).in_seats; }

 private:
  struct Levels {
    std::uint8_t in_seats;
    std::uint8_t beyond_seats;
  };

  static constexpr double kNearlyFull = 0.95;
  static constexpr double kRoomForNextLevel = 0.7;
  static constexpr Duration kBurst = 400ms;
  static constexpr Duration kCalm = 2s;
  // The spine alone leaves gaps of up to half a second.
  static constexpr std::array<Levels, 5> kSteps{
      {{kDeepestLevel, kDeepestLevel}, {kDeepestLevel, 2}, {kDeepestLevel, 1}, {2, 1}, {1, 1}}};

  std::size_t step_ = 0;
  double last_use_ = 0;
  Instant not_full_at_ = kLongAgo;
  Instant tight_at_ = kLongAgo;
};

}  // namespace holdfast::inline service
