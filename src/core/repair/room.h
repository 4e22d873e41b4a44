#pragma once

#include <cstddef>

#include "core/base/time.h"

namespace holdfast::inline core {

// Any link and any receiver takes a burst of this many pieces. Firefox drops datagrams from a longer one.
inline constexpr std::size_t kShortBurst = 8;
// Holds a busy screen's spine frame with its leaf, and still crosses the kernel as one.
inline constexpr std::size_t kLongBurst = 40;

// Whether a link has shown that it can take two frames in one long burst. A sender's CPU follows its bursts
// and not its bytes, but a link that is thin, shared or policed is better served by short ones.
class Room {
 public:
  // `place` counts the packets before it in its burst.
  void add_packet(std::size_t place, bool is_lost);
  // After each answer. `queue` leaves out what the packet's own burst put in front of it.
  void add_answer(Instant now, Duration queue, bool is_fast);

  [[nodiscard]] bool is_shown() const { return is_shown_; }

 private:
  Instant calm_from_ = kLongAgo;
  Duration usual_queue_{};
  float head_loss_ = 0;  // in the first kShortBurst packets of a burst
  float tail_loss_ = 0;
  int lapses_ = 0;  // lately; each doubles the rests
  bool is_shown_ = false;
};

}  // namespace holdfast::inline core
