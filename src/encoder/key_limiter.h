#pragma once

#include "fleet/key_vote.h"

namespace holdfast {

// Keeps one encoder's key frames of every kind over 2 s apart in true time.
class KeyLimiter {
 public:
  static constexpr Duration kSpacing = kKeySpacing;

  // An earlier encoder may have made a key just before this one started.
  explicit KeyLimiter(Instant now) : opens_at_(now + kSpacing) {}

  [[nodiscard]] Instant opens_at() const { return published_ ? kNever : opens_at_; }
  [[nodiscard]] bool awaits_clock() const { return published_; }
  void on_published() { published_ = true; }

  // The wait runs from the first reading of the clock after a key went out, since the process may have stood
  // still between the reading before and the sending.
  void on_clock_read(Instant now) {
    if (published_) opens_at_ = now + kSpacing;
    published_ = false;
  }

 private:
  Instant opens_at_;
  bool published_ = false;
};

}  // namespace holdfast
