#pragma once

#include <algorithm>

#include "core/base/time.h"

namespace holdfast::inline core {

// When a receiver should tell what has arrived.
class FeedbackTimer {
 public:
  static constexpr Duration kLongestWait = 12ms;  // while pieces keep coming

  // A piece of a frame that is not whole yet. A pause after it probably means that the rest was lost.
  void on_piece(Instant now) {
    by_ = std::min(by_, now + kLongestWait);
    after_pause_ = now + 5ms;
  }

  void request(Instant by) { by_ = std::min(by_, by); }
  void on_sent() { by_ = after_pause_ = kNever; }

  [[nodiscard]] Instant due() const { return std::min(by_, after_pause_); }

 private:
  Instant by_ = kNever;
  Instant after_pause_ = kNever;
};

}  // namespace holdfast::inline core
