#include "media/input/timeline.h"

#include <algorithm>
#include <utility>

namespace holdfast::inline media {
namespace {

// A recording that falls further behind than this pauses, and does not hurry.
constexpr Duration kMaxLateness = 200ms;
// The leader's place is known no better than this.
constexpr Duration kInStep = 40ms;
constexpr Duration kLongestHurry = 3s;
// A live input's delay rises at once to fit a late packet. It falls once successive windows have had
// kSpareToFall to spare between them: soon after a stall, and slowly on a link that is often a little late,
// since every change is heard.
constexpr Duration kWindow = 2s;
constexpr Duration kSpareToFall = 800ms;
constexpr Duration kJitter = 40ms;
// Whatever its timestamp says.
constexpr Duration kMaxHold = 1s;

}  // namespace

void Timeline::on_read(Duration stamp, Instant now, bool was_held) {
  const std::scoped_lock lock(mutex_);
  const Instant just_in_time = now - stamp;
  if (!first_stamp_) {
    first_stamp_ = stamp;
    if (is_live_) origin_ = just_in_time;
  }
  if (was_held) return;
  if (is_live_ && origin_) origin_ = std::max(*origin_, just_in_time);
  window_.earliest = std::min(window_.earliest, just_in_time);
  window_.latest = std::max(window_.latest, just_in_time);
  if (now >= window_.ends) close_window(now);
}

void Timeline::close_window(Instant now) {
  const Window window = std::exchange(window_, {.ends = now + kWindow});
  if (kind_ == InputKind::kRecording) {
    const bool outruns_real_time = window.was_blocked || window.earliest + kJitter < earliest_;
    is_live_ = may_be_live_ && !outruns_real_time;
    earliest_ = std::min(earliest_, window.earliest);
  }
  if (is_live_ && origin_ && *origin_ - window.latest > kJitter) {
    spared_ += *origin_ - window.latest;
    needed_ = std::max(needed_, window.latest);
    if (spared_ < kSpareToFall) return;
    origin_ = needed_;
  }
  spared_ = {};
  needed_ = kLongAgo;
}

void Timeline::on_blocked() {
  const std::scoped_lock lock(mutex_);
  window_.was_blocked = true;
}

void Timeline::start(Instant now) {
  const std::scoped_lock lock(mutex_);
  if (!origin_) origin_ = now - first_stamp_.value_or(Duration{});
}

bool Timeline::has_started() {
  const std::scoped_lock lock(mutex_);
  return origin_.has_value();
}

Instant Timeline::started_at() {
  const std::scoped_lock lock(mutex_);
  return *origin_ + first_stamp_.value_or(Duration{});
}

void Timeline::keep_step(std::optional<Instant> leaders_start) {
  const std::scoped_lock lock(mutex_);
  keeps_step_ = leaders_start.has_value();
  if (!leaders_start) return;
  const Instant origin = *leaders_start - first_stamp_.value_or(Duration{});
  if (!origin_ || std::chrono::abs(origin - *origin_) > kInStep) origin_ = origin;
}

bool Timeline::is_long_past(Duration stamp, Instant now) {
  const std::scoped_lock lock(mutex_);
  return keeps_step_ && now - (*origin_ + stamp) > kLongestHurry;
}

Instant Timeline::due(Duration stamp, Instant read, Instant now) {
  if (kind_ == InputKind::kDevice) return read;
  const std::scoped_lock lock(mutex_);
  if (kind_ == InputKind::kNetwork) return std::min(*origin_ + stamp, read + kMaxHold);
  if (!is_live_ && !keeps_step_ && now - (*origin_ + stamp) > kMaxLateness) origin_ = now - stamp;
  return *origin_ + stamp;
}

}  // namespace holdfast::inline media
