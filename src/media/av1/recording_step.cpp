#include "media/av1/recording_step.h"

#include <algorithm>
#include <limits>

namespace holdfast::inline media {
namespace {

constexpr Duration kFarthestApart = 500ms;
// Several of a relay's beacons to a standby.
constexpr Duration kLeaderSilence = 1s;
constexpr Duration kJustStarted = 1s;
// The time that a takeover takes.
constexpr Duration kAboutToEnd = 100ms;
// Less than a reader keeps in hand, and more than a copy of the same length has when the leader's runs out.
constexpr Duration kWorthATakeover = 600ms;
// More than a reader keeps in hand, even if every picture is a key.
constexpr std::size_t kRememberedKeys = 4096;

}  // namespace

void RecordingStep::set_recording(RecordingMarks recording) {
  const std::scoped_lock lock(mutex_);
  recording_ = recording;
  stretches_.clear();
  keys_.clear();
  is_off_ = false;
  start_.reset();
  heard_at_ = kLongAgo;
}

void RecordingStep::forget_whole() {
  const std::scoped_lock lock(mutex_);
  recording_.whole = 0;
}

void RecordingStep::add_key(std::uint32_t mark, Duration at) {
  const std::scoped_lock lock(mutex_);
  keys_.push_back({mark, at});
  if (keys_.size() > kRememberedKeys) keys_.pop_front();
}

void RecordingStep::on_closed(std::uint32_t whole, Duration length) {
  const std::scoped_lock lock(mutex_);
  recording_.whole = whole;
  before_start_ = length;
}

void RecordingStep::add_stretch(std::uint32_t mark) {
  const std::scoped_lock lock(mutex_);
  stretches_.push_back(mark);
}

// A copy that has arrived goes on from where the leader was last heard, since that one may have gone.
void RecordingStep::on_opened(Instant now, std::int64_t bytes) {
  const std::scoped_lock lock(mutex_);
  if (!awaits_more_) return;
  short_copy_->on_size(now, bytes);
  if (short_copy_->may_be_copy(now, stretches_)) return;
  if (const RecordingPlace& leaders = short_copy_->leaders_place(); is_same_as(leaders.recording)) {
    leaders_start_ = now - leaders.played;
    goes_by_keys_ = false;
    is_off_ = true;
  }
  awaits_more_ = false;
}

void RecordingStep::on_read(Duration length, std::uint32_t stretches) {
  const std::scoped_lock lock(mutex_);
  length_read_ = length;
  if (stretches == 0 || stretches > stretches_.size()) return;
  recording_.stretches = stretches;
  recording_.read = stretches_[stretches - 1];
}

void RecordingStep::on_read_out(Duration length) {
  const std::scoped_lock lock(mutex_);
  length_read_ = std::max(length_read_, length);
}

void RecordingStep::on_picture(Instant now, Duration played) {
  const std::scoped_lock lock(mutex_);
  start_ = now - played;
  if (is_off_ || now - heard_at_ < kLeaderSilence) compare(now);
}

void RecordingStep::on_leader(Instant now, const RecordingPlace& leaders) {
  const std::scoped_lock lock(mutex_);
  if (awaits_more_) return short_copy_->on_leader(now, leaders);
  if (is_same_as(leaders.recording)) {
    leaders_start_ = now - leaders.played;
    goes_by_keys_ = false;
    short_copy_.reset();
  } else {
    const auto key = std::find_if(keys_.rbegin(), keys_.rend(),
                                  [&](const Key& own) { return own.mark == leaders.recording.read; });
    if (key == keys_.rend()) return note_other_file(now, leaders);
    const Duration since_key = leaders.played - std::chrono::milliseconds(leaders.recording.stretches);
    leaders_start_ = now - since_key - key->at;
    goes_by_keys_ = true;
  }
  heard_at_ = now;
  compare(now);
}

// A copy that lags behind the leader's, but is played in step with it, is left to play.
void RecordingStep::note_other_file(Instant now, const RecordingPlace& leaders) {
  if (stretches_.empty() || leaders.recording.stretches <= stretches_.size()) return short_copy_.reset();
  if (!short_copy_) short_copy_.emplace(now);
  short_copy_->on_leader(now, leaders);
  const Duration played = std::min(now - start_.value_or(now), length_read_);
  // Beside a leader that has ended, one that has just started would take over before the answer came.
  const bool is_in_doubt = played < kJustStarted && short_copy_->is_unanswered(now, stretches_);
  awaits_more_ =
      (is_in_doubt || short_copy_->is_confirmed(stretches_)) && leaders.played - played > kFarthestApart;
}

// A file may be cut short or still growing, so only what the leader has read of it is compared.
bool RecordingStep::is_same_as(const RecordingMarks& other) const {
  return (other.whole != 0 && other.whole == recording_.whole) ||
         (other.beginning != 0 && other.beginning == recording_.beginning) ||
         (other.stretches > 0 && other.stretches <= stretches_.size() &&
          other.read == stretches_[other.stretches - 1]);
}

// A live playlist cannot be hurried beyond its end, so it might never catch up with a leader that has gone.
bool RecordingStep::is_bound(Instant now) const {
  return (is_off_ && !goes_by_keys_) || now - heard_at_ < kLeaderSilence;
}

// A picture that stands because nothing more could be read falls behind too.
void RecordingStep::compare(Instant now) {
  is_off_ = is_bound(now) && (std::chrono::abs(start_.value_or(now) - leaders_start_) > kFarthestApart ||
                              now - leaders_start_ > length_read_ + kFarthestApart);
}

bool RecordingStep::is_off() const {
  const std::scoped_lock lock(mutex_);
  return is_off_ || awaits_more_;
}

bool RecordingStep::awaits_more() const {
  const std::scoped_lock lock(mutex_);
  return awaits_more_;
}

bool RecordingStep::is_confirmed_short() const {
  const std::scoped_lock lock(mutex_);
  return awaits_more_ && short_copy_->is_confirmed(stretches_);
}

CopyMark RecordingStep::copy_mark(std::uint32_t at_most) const {
  const std::scoped_lock lock(mutex_);
  if (at_most == std::numeric_limits<std::uint32_t>::max())
    return {.stretches = short_copy_ ? short_copy_->question(stretches_) : 0};
  if (at_most == 0 || at_most > stretches_.size()) return {};
  return {.stretches = at_most, .mark = stretches_[at_most - 1]};
}

std::optional<Instant> RecordingStep::leaders_start(Instant now) const {
  const std::scoped_lock lock(mutex_);
  return is_bound(now) ? std::optional(leaders_start_) : std::nullopt;
}

RecordingPlace RecordingStep::place(Instant now) const {
  const std::scoped_lock lock(mutex_);
  if (awaits_more_ || (!start_ && !is_off_)) return {};
  const Duration played = now - (is_off_ ? leaders_start_ : *start_);
  RecordingPlace place{.recording = recording_, .played = before_start_ + played};
  const auto key =
      std::find_if(keys_.rbegin(), keys_.rend(), [&](const Key& own) { return own.at <= played; });
  // A live playlist that has run out will go on from there, whenever it does.
  if (key != keys_.rend() && (played <= length_read_ || before_start_ > 0s)) {
    place.recording.stretches = static_cast<std::uint32_t>((before_start_ + key->at) / 1ms);
    place.recording.read = key->mark;
  }
  return place;
}

Remainder RecordingStep::remainder(Instant now) const {
  const std::scoped_lock lock(mutex_);
  if (!start_ || is_off_ || awaits_more_) return Remainder::kUnknown;
  const Duration left = length_read_ - (now - *start_);
  // Whether it has come to its end or its download has stalled.
  if (left < kAboutToEnd) return Remainder::kNone;
  return now - heard_at_ < kLeaderSilence && left > kWorthATakeover ? Remainder::kMore : Remainder::kUnknown;
}

}  // namespace holdfast::inline media
