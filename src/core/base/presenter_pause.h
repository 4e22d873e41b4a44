#pragma once

#include <algorithm>
#include <cstdint>
#include <mutex>

namespace holdfast::inline core {

// Whether a lecture's presenter has paused it, as one encoder knows. Encoders pass that on as a count of
// *turns*, which is odd in a pause. So the highest is the latest word, with no clock. Thread-safe.
class PresenterPause {
 public:
  void hear(bool is_paused) {
    const std::scoped_lock lock(mutex_);
    become(is_paused, turns_ + (is_paused == (turns_ % 2 == 1) ? 0 : 1));
  }

  void take_turns(std::uint32_t turns) {
    const std::scoped_lock lock(mutex_);
    become(has_heard_it_, std::max(turns_, turns));
  }

  [[nodiscard]] std::uint32_t turns() const {
    const std::scoped_lock lock(mutex_);
    return turns_;
  }

  // No count ends a pause that it has heard itself, since the other encoder's call may lag.
  [[nodiscard]] bool is_on() const {
    const std::scoped_lock lock(mutex_);
    return lasts();
  }

  // How many pauses have ended here.
  [[nodiscard]] std::uint32_t ends() const {
    const std::scoped_lock lock(mutex_);
    return ends_;
  }

 private:
  [[nodiscard]] bool lasts() const { return has_heard_it_ || turns_ % 2 == 1; }

  void become(bool has_heard_it, std::uint32_t turns) {
    const bool was_on = lasts();
    has_heard_it_ = has_heard_it;
    turns_ = turns;
    if (was_on && !lasts()) ++ends_;
  }

  mutable std::mutex mutex_;
  std::uint32_t turns_ = 0;
  std::uint32_t ends_ = 0;
  bool has_heard_it_ = false;
};

}  // namespace holdfast::inline core
