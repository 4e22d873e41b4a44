#include "media/av1/recording_step.h"

namespace holdfast::inline media {
namespace {

constexpr Duration kFarthestApart = 500ms;
// Several of a relay's beacons to a standby.
constexpr Duration kLeaderSilence = 1s;

}  // namespace

void RecordingStep::set_recording(RecordingMarks recording) {
  const std::scoped_lock lock(mutex_);
  recording_ = recording;
}

void RecordingStep::on_picture(Instant now, Duration played) {
  const std::scoped_lock lock(mutex_);
  start_ = now - played;
  if (is_off_ || now - heard_at_ < kLeaderSilence) compare(now);
}

void RecordingStep::on_leader(Instant now, const RecordingPlace& leaders) {
  const std::scoped_lock lock(mutex_);
  if (!leaders.recording.match(recording_)) return;
  leaders_start_ = now - leaders.played;
  heard_at_ = now;
  compare(now);
}

void RecordingStep::compare(Instant now) {
  is_off_ = std::chrono::abs(start_.value_or(now) - leaders_start_) > kFarthestApart;
}

bool RecordingStep::is_off() const {
  const std::scoped_lock lock(mutex_);
  return is_off_;
}

std::optional<Instant> RecordingStep::leaders_start(Instant now) const {
  const std::scoped_lock lock(mutex_);
  return is_off_ || now - heard_at_ < kLeaderSilence ? std::optional(leaders_start_) : std::nullopt;
}

RecordingPlace RecordingStep::place(Instant now) const {
  const std::scoped_lock lock(mutex_);
  if (!start_ && !is_off_) return {};
  return {.recording = recording_, .played = now - (is_off_ ? leaders_start_ : *start_)};
}

}  // namespace holdfast::inline media
