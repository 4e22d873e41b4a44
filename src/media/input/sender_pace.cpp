#include "media/input/sender_pace.h"

#include <algorithm>
#include <utility>

namespace holdfast::inline media {
namespace {

constexpr Duration kJitter = 40ms;
// An `ffmpeg` that passes a stream on holds up to 7 s of it while it probes.
constexpr Duration kMaxBacklog = 10s;
constexpr Duration kMaxGain = 1s;
// One would not do, since a download that pauses has the same lead at a window's end and at the next one's
// start.
constexpr int kSteadyWindowsToBeLive = 2;

}  // namespace

bool SenderPace::keeps_to_real_time(Instant earliest, bool was_blocked) {
  if (last_) {
    const Duration gain = record_ - earliest;
    const bool may_catch_up = std::exchange(has_backlog_, was_blocked) || was_blocked;
    if (gain > (may_catch_up ? kMaxBacklog : kJitter)) gained_ += gain;
    const bool is_steady = !was_blocked && std::chrono::abs(earliest - *last_) <= kJitter;
    steady_windows_ = is_steady ? steady_windows_ + 1 : 0;
  }
  last_ = earliest;
  record_ = std::min(record_, earliest);
  return steady_windows_ >= kSteadyWindowsToBeLive && gained_ <= kMaxGain;
}

}  // namespace holdfast::inline media
