#include "media/av1/recording_step.h"

#include <algorithm>

namespace holdfast::inline media {
namespace {

constexpr Duration kFarthestApart = 500ms;
// Several of a relay's beacons to a standby.
constexpr Duration kLeaderSilence = 1s;

}  // namespace

// A copy that has only now arrived goes on from where the leader was last heard, since that one may be dead.
void RecordingStep::begin(Instant now) {
  const std::scoped_lock lock(mutex_);
  is_recording_ = true;
  start_.reset();
  if (now - heard_at_ >= kLeaderSilence) leaders_start_ = now - leaders_place_;
  is_off_ = is_apart(now);
}

void RecordingStep::leave() {
  const std::scoped_lock lock(mutex_);
  is_recording_ = is_off_ = false;
  start_.reset();
}

void RecordingStep::on_read(Duration length) {
  const std::scoped_lock lock(mutex_);
  length_read_ = std::max(length_read_, length);
}

void RecordingStep::on_picture(Instant now, Duration played) {
  const std::scoped_lock lock(mutex_);
  if (!is_recording_) return;
  start_ = now - played;
  is_off_ = is_bound(now) && is_apart(now);
}

void RecordingStep::on_leader(Instant said_at, Duration played) {
  const std::scoped_lock lock(mutex_);
  // A leader that had stopped before this encoder started was playing an earlier lecture.
  if (said_at < made_at_ || played == leaders_place_) return;
  was_in_step_ = was_in_step_ || (start_ && !is_off_ && heard_at_ != kLongAgo);
  // The leader's copy may have been cut short, so one that is in step plays on to its own end.
  if (played >= kOver && was_in_step_ && !is_off_) return;
  heard_at_ = said_at;
  leaders_place_ = played;
  leaders_start_ = said_at - played;
  is_off_ = is_recording_ && is_apart(said_at);
}

bool RecordingStep::is_bound(Instant now) const {
  return is_off_ || (is_recording_ && now - heard_at_ < kLeaderSilence);
}

// A picture that stands because nothing more could be read falls behind too.
bool RecordingStep::is_apart(Instant now) const {
  return std::chrono::abs(start_.value_or(now) - leaders_start_) > kFarthestApart ||
         now - leaders_start_ > length_read_ + kFarthestApart;
}

bool RecordingStep::is_off() const {
  const std::scoped_lock lock(mutex_);
  return is_off_;
}

bool RecordingStep::is_over() const {
  const std::scoped_lock lock(mutex_);
  return is_off_ && leaders_place_ >= kOver;
}

bool RecordingStep::came_too_late() const {
  const std::scoped_lock lock(mutex_);
  return is_off_ && leaders_place_ >= kOver && !was_in_step_;
}

bool RecordingStep::is_behind(Instant said_at, Duration place) const {
  const Duration own = played(said_at);
  // The other's copy may have been cut short, so one that is playing goes on to its own end.
  if (place >= kOver && own != Duration{} && !is_off()) return false;
  return place > std::max(own, Duration{}) + kFarthestApart;
}

std::optional<Instant> RecordingStep::leaders_start(Instant now) const {
  const std::scoped_lock lock(mutex_);
  return is_bound(now) ? std::optional(leaders_start_) : std::nullopt;
}

Duration RecordingStep::played(Instant now) const {
  const std::scoped_lock lock(mutex_);
  if (is_off_) return now - leaders_start_;
  return start_ ? std::max(now - *start_, Duration{1}) : Duration{};
}

}  // namespace holdfast::inline media
