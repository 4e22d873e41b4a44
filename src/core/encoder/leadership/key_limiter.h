#pragma once

#include <algorithm>
#include <utility>

#include "core/fleet/key_vote.h"

namespace holdfast::inline core {

// Keeps one encoder's key frames of every kind over 2 s apart, as relays get them. The process may stand
// still at any point between making a key and sending its last piece. So the wait runs from the first reading
// of the clock after the key has stopped being on its way.
class KeyLimiter {
 public:
  static constexpr Duration kSpacing = kKeySpacing;

  // An earlier encoder may have made a key just before this one started.
  explicit KeyLimiter(Instant now) : others_end_at_(now + kSpacing) {}

  [[nodiscard]] Instant opens_at() const {
    return is_on_its_way_ ? kNever : std::max(own_ends_at_, others_end_at_);
  }
  [[nodiscard]] Duration own_wait(Instant now) const { return std::max(own_ends_at_, now) - now; }

  // The other encoder's votes may have lapsed while it stood still, just after its key had left.
  void on_others_wait(Instant now, Duration wait) { others_end_at_ = std::max(others_end_at_, now + wait); }
  void on_published() { is_on_its_way_ = true; }
  // `is_on_its_way`: the newest key is being sent, and no relay is known to have it.
  void on_clock_read(Instant now, bool is_on_its_way) {
    if (std::exchange(is_on_its_way_, is_on_its_way)) own_ends_at_ = now + kSpacing;
  }

 private:
  Instant own_ends_at_ = kLongAgo;
  Instant others_end_at_;
  bool is_on_its_way_ = false;
};

}  // namespace holdfast::inline core
