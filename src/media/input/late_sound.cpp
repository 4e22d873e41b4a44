#include "media/input/late_sound.h"

#include <algorithm>
#include <utility>

namespace holdfast::inline media {
namespace {

// The resampler takes up so much, and a smaller step in the timestamps is no pause.
constexpr Duration kSlack = 30ms;
// What is read within this time came in one bunch.
constexpr Duration kOneBunch = 50ms;
// More than a parser keeps of one bunch until the next comes.
constexpr Duration kProofOfNoPause = 100ms;

}  // namespace

LateSound::Time LateSound::place(const Frame& frame) {
  if (frame.stamp - std::exchange(next_stamp_, frame.stamp + frame.length) > kSlack) run_.reset();
  const Instant earliest = std::max(frame.read, played_until_);
  const bool is_in_step = earliest - frame.due <= kSlack;
  Time time{.at = is_in_step ? std::max(frame.due, frame.read) : earliest};
  played_until_ = time.at + frame.length;
  if (is_in_step) {
    run_.reset();
    return {.at = time.at, .longer_delay = time.at - frame.due};
  }
  if (!run_) run_ = {.read = frame.read, .lateness = time.at - frame.due};
  if (frame.read - run_->read > kOneBunch) run_->carried_on += frame.length;
  if (run_->carried_on >= kProofOfNoPause)
    time.longer_delay = std::min(std::exchange(run_, {})->lateness, time.at - frame.due);
  return time;
}

}  // namespace holdfast::inline media
