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
// A live input's delay rises at once to fit a late packet. It falls in one step once successive windows have
// had kSpareToFall to spare between them: soon after a stall, and slowly on a link that is often late, since
// every step is heard.
constexpr Duration kWindow = 2s;
constexpr Duration kSpareToFall = 800ms;
constexpr Duration kJitter = 40ms;
// A shorter fall, as from a clock that runs fast, is made in steps so small that the resampler takes them up.
constexpr Duration kLeastFall = 200ms;
constexpr Duration kGlide = 6ms;
// Time to read what has piled up.
constexpr Duration kCatchUp = 200ms;
// A call's opening is played whole if it has waited no longer. A long one takes a while to be sent.
constexpr Duration kLongestPlayedBacklog = 600ms;
constexpr Duration kBacklogArrives = 1s;
// A broadcast that has run dry stands so much longer, since its segments do not come evenly.
constexpr Duration kRefill = 2s;
constexpr Duration kShortestSegment = 500ms;
// A damaged timestamp cannot hold a live frame longer than this past the newest packet.
constexpr Duration kMaxReordering = 1s;
// Nobody notices a picture that is so far ahead of its sound.
constexpr Duration kUnseenLead = 80ms;

}  // namespace

void Timeline::on_read(Duration decoded, Duration shown, Instant now, bool was_held) {
  const std::scoped_lock lock(mutex_);
  note_packet(decoded, shown, now, was_held || puts_sound_first_, /*sets_delay=*/true);
}

void Timeline::on_sound_read(Duration stamp, Instant now, bool was_held) {
  const std::scoped_lock lock(mutex_);
  note_packet(stamp, stamp, now, was_held, !has_live_sender());
}

void Timeline::note_packet(Duration decoded, Duration shown, Instant now, bool was_held, bool sets_delay) {
  const Instant just_in_time = now - decoded;
  if (recording_ == Recording::kBroadcast && origin_ && first_stamp_ && now > *origin_ + newest_stamp_)
    ran_dry_ = true;
  first_stamp_ = std::min(first_stamp_.value_or(Duration::max()), std::max(shown, decoded));
  newest_stamp_ = std::max(newest_stamp_, decoded);
  if (is_live_ && !origin_) origin_ = just_in_time;
  if (now < backlog_until_) skip_backlog(just_in_time, now);
  if (const Instant needed = std::max(unstalled_origin_, just_in_time);
      now < recovers_until_ && needed < origin_)
    fall_to(needed, now);
  if (was_held || now < fell_at_) return;
  if (is_live_ && sets_delay) origin_ = std::max(*origin_, just_in_time);
  if (recording_ == Recording::kBroadcast) undo_pauses(just_in_time, now);
  window_.earliest = std::min(window_.earliest, just_in_time);
  window_.latest = std::max(window_.latest, just_in_time);
  if (now >= window_.ends) close_window(now);
}

void Timeline::expect_backlog(Instant now) {
  const std::scoped_lock lock(mutex_);
  backlog_until_ = now + kBacklogArrives;
}

void Timeline::skip_backlog(Instant just_in_time, Instant now) {
  if (*origin_ - just_in_time > (fell_at_ == kLongAgo ? kLongestPlayedBacklog : kJitter))
    fall_to(just_in_time, now);
}

void Timeline::on_unseen_stall(Instant now) {
  const std::scoped_lock lock(mutex_);
  if (origin_ && std::exchange(recovers_until_, now + kWindow) <= now) unstalled_origin_ = *origin_;
}

void Timeline::fall_to(Instant origin, Instant now) {
  origin_ = origin;
  late_sound_.forget();
  fell_at_ = std::max(fell_at_, now);
}

void Timeline::close_window(Instant now) {
  const Window window = std::exchange(window_, {.ends = now + kWindow});
  if (recording_ == Recording::kMayBeLive)
    is_live_ = pace_.keeps_to_real_time(window.earliest, window.was_blocked) && origin_;
  const Duration spare = is_live_ ? *origin_ - window.latest : Duration{};
  if (spare > kLeastFall) {
    spared_ += spare;
    needed_ = std::max(needed_, window.latest);
    if (spared_ < kSpareToFall) return;
    fall_to(needed_, now);
  } else if (spare > kJitter) {
    *origin_ -= kGlide;
  }
  spared_ = {};
  needed_ = kLongAgo;
}

// The stall is over once a segment comes half as long before its old time as any did, and with most of
// another to spare. A list that began with one segment has no old time that is worth going back to.
void Timeline::undo_pauses(Instant just_in_time, Instant now) {
  earliest_ = std::min(earliest_, just_in_time);
  const Duration waited = now - std::exchange(read_at_, now);
  if (waited > kShortestSegment) segment_ = std::min(segment_, waited);
  if (unpaused_origin_ == kNever) return;
  if (unpaused_origin_ - just_in_time < std::max((unpaused_origin_ - earliest_) / 2, segment_ * 7 / 4))
    return;
  origin_ = std::exchange(unpaused_origin_, kNever);
  fell_at_ = now;
}

void Timeline::on_blocked() {
  const std::scoped_lock lock(mutex_);
  window_.was_blocked = true;
}

void Timeline::on_paused(Instant now) {
  const std::scoped_lock lock(mutex_);
  fell_at_ = now + kCatchUp;
  late_sound_.forget();
}

void Timeline::start(Instant now) {
  const std::scoped_lock lock(mutex_);
  if (!origin_) origin_ = now - first_stamp_.value_or(Duration{});
}

bool Timeline::has_started() {
  const std::scoped_lock lock(mutex_);
  return origin_.has_value();
}

bool Timeline::is_live() {
  const std::scoped_lock lock(mutex_);
  return is_live_;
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

void Timeline::keep_up(Instant leaders_origin, Instant now) {
  const std::scoped_lock lock(mutex_);
  if (puts_sound_first_) leaders_origin += kUnseenLead;
  if (origin_ > leaders_origin + kInStep && leaders_origin + newest_stamp_ + kInStep >= now) {
    fall_to(leaders_origin, now);
    unpaused_origin_ = kNever;
  }
}

bool Timeline::is_long_past(Duration stamp, Instant now) {
  const std::scoped_lock lock(mutex_);
  return keeps_step_ && now - (*origin_ + stamp) > kLongestHurry;
}

Duration Timeline::length(std::optional<Duration> stamp) {
  const std::scoped_lock lock(mutex_);
  return first_stamp_ ? stamp.value_or(newest_stamp_) - *first_stamp_ : Duration{};
}

Duration Timeline::in_hand(Instant now, std::optional<Duration> stamp) {
  const std::scoped_lock lock(mutex_);
  if (!first_stamp_) return {};
  const Duration played = origin_ ? now - *origin_ : *first_stamp_;
  return std::max(stamp.value_or(newest_stamp_) - played, Duration{});
}

Duration Timeline::dry_for(Instant now) {
  const std::scoped_lock lock(mutex_);
  return origin_ && first_stamp_ ? now - (*origin_ + newest_stamp_) : Duration{};
}

Instant Timeline::awaited_since(Duration stamp) {
  const std::scoped_lock lock(mutex_);
  return origin_ ? std::max(*origin_ + stamp, fell_at_) : kNever;
}

Instant Timeline::due(Duration stamp, Instant now) {
  const std::scoped_lock lock(mutex_);
  if (!origin_) return now;
  if (kind_ != InputKind::kRecording) return *origin_ + std::min(stamp, newest_stamp_ + kMaxReordering);
  const bool hurries = is_live_ || keeps_step_ || now < fell_at_ + kLongestHurry;
  const bool refills = std::exchange(ran_dry_, false);
  if (!hurries && now - (*origin_ + stamp) > (refills ? 0ms : kMaxLateness)) {
    unpaused_origin_ = std::min(unpaused_origin_, *origin_);
    origin_ = now - stamp + (refills ? kRefill : 0s);
  }
  return *origin_ + stamp;
}

Instant Timeline::picture_due(Duration stamp, Instant read, Instant now) {
  if (kind_ == InputKind::kDevice) return read;
  return puts_sound_first_ ? std::max(due(stamp, now) - kUnseenLead, read) : due(stamp, now);
}

Instant Timeline::sound_due(Duration stamp, Duration length, Instant read, Instant now) {
  const Instant usual = due(stamp, now);
  const std::scoped_lock lock(mutex_);
  // What was read before a fall is late on purpose.
  if (!has_live_sender() || !origin_ || read < fell_at_) return usual;
  const LateSound::Time time =
      late_sound_.place({.stamp = stamp, .length = length, .read = read, .due = usual});
  *origin_ += time.longer_delay;
  return time.at;
}

}  // namespace holdfast::inline media
