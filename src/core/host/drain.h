#pragma once

#include <algorithm>
#include <cstdint>

#include "core/base/time.h"

namespace holdfast::inline core {

inline constexpr Duration kDefaultDrainTimeout = 20s;

// When a relay that is handing its viewers over may stop.
class Drain {
 public:
  enum class State : std::uint8_t { kNotBegun, kUnderWay, kDone, kTimedOut };

  void begin(Instant now, Duration timeout) {
    state_ = State::kUnderWay;
    began_at_ = next_look_at_ = now;
    ends_at_ = now + timeout;
  }

  void put_off(Instant until) { ends_at_ = std::max(ends_at_, until); }

  // At the deadline. It is empty when nobody would lose anything if it stopped.
  void look(Instant now, bool is_empty) {
    empty_since_ = is_empty ? std::min(empty_since_, now) : kNever;
    if (now >= ends_at_ || (is_empty && now >= empty_since_ + kFarewell))
      state_ = is_empty ? State::kDone : State::kTimedOut;
    next_look_at_ = is_over() ? kNever : std::min(now + kLookPeriod, ends_at_);
  }

  [[nodiscard]] Instant deadline() const { return next_look_at_; }
  [[nodiscard]] State state() const { return state_; }
  [[nodiscard]] bool has_begun() const { return state_ != State::kNotBegun; }
  [[nodiscard]] bool is_over() const { return state_ > State::kUnderWay; }
  [[nodiscard]] Instant ends_at() const { return ends_at_; }
  // Once it is done.
  [[nodiscard]] Duration took() const { return empty_since_ - began_at_; }

 private:
  static constexpr Duration kLookPeriod = 50ms;
  // An empty relay stays this long, so that the encoders and `holdfast drain` can tell its end from a crash.
  static constexpr Duration kFarewell = 750ms;

  State state_ = State::kNotBegun;
  Instant began_at_ = kNever;
  Instant ends_at_ = kNever;
  Instant next_look_at_ = kNever;
  Instant empty_since_ = kNever;
};

}  // namespace holdfast::inline core
