#pragma once

#include <deque>

#include "core/base/rate.h"
#include "core/base/token_bucket.h"
#include "core/source/frame_room.h"
#include "core/wire/frame.h"

namespace holdfast::inline core {

// Keeps what any relay has yet to carry of a dense lecture within one window, so that each frame crosses in
// time. Room comes back at the guaranteed rate whatever happens, and sooner if every relay says that it has
// carried the frames. All times are those of captures, since a frame is due a fixed time after its own.
class Window {
 public:
  // An earlier leader may have spent all of it by `spent_at`.
  Window(Rate rate, Duration playout, int fps, Instant spent_at);

  [[nodiscard]] FrameRoom room(Instant captured) const;
  // While a merge key is being made, frames leave its part free, and take little until it is.
  [[nodiscard]] FrameRoom room_beside_key(Instant captured) const;
  // One that is larger than its part could not be fitted, and waiting would not help.
  [[nodiscard]] bool must_key_wait(std::size_t size) const;
  // A key that could not be fitted takes only what is left.
  void on_made(const FrameHeader& frame, Instant captured, std::size_t size);
  // Every relay has carried this frame, and all before it.
  void on_carried(FrameId id);

  [[nodiscard]] std::uint32_t bytes() const { return static_cast<std::uint32_t>(bytes_); }

 private:
  struct Made {
    FrameId id{};
    double bytes = 0;
  };

  [[nodiscard]] double room_with_loans(Instant captured) const;

  double bytes_;
  double refill_;
  Instant newest_;  // of the captures that were made
  TokenBucket guaranteed_;
  TokenBucket cap_;
  std::deque<Made> uncarried_;    // the oldest first
  bool is_rest_carried_ = false;  // all that came before those
};

}  // namespace holdfast::inline core
