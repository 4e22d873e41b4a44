#pragma once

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
  explicit KeyLimiter(Instant now) : opens_at_(now + kSpacing) {}

  [[nodiscard]] Instant opens_at() const { return is_on_its_way_ ? kNever : opens_at_; }

  void on_published() { is_on_its_way_ = true; }
  // `is_on_its_way`: the newest key is being sent, and no relay is known to have it.
  void on_clock_read(Instant now, bool is_on_its_way) {
    if (std::exchange(is_on_its_way_, is_on_its_way)) opens_at_ = now + kSpacing;
  }

 private:
  Instant opens_at_;
  bool is_on_its_way_ = false;
};

}  // namespace holdfast::inline core
