#pragma once

#include <mutex>
#include <optional>

#include "core/base/time.h"

namespace holdfast::inline media {

// Keeps a standby's recording at the leader's place. It goes by the clock alone: two encoders that run at the
// same time play one lecture, whatever their files hold. Any thread may call.
class RecordingStep {
 public:
  // A place beyond any recording, which a leader tells once its lecture has ended.
  static constexpr Duration kOver = 1000h;

  explicit RecordingStep(Instant now) : made_at_(now) {}

  // A recording has been opened, perhaps once more. Other inputs have no place to keep.
  void begin(Instant now);
  // It has turned out to be an image.
  void leave();
  void on_read(Duration length);
  // A picture from so far into it is being shown.
  void on_picture(Instant now, Duration played);
  // A relay may repeat the last word of a leader that has died.
  void on_leader(Instant said_at, Duration played);

  // Its pictures are not those that the class has come to.
  [[nodiscard]] bool is_off() const;
  // The leader has ended the lecture, and this recording has nothing to add.
  [[nodiscard]] bool is_over() const;
  // And it never played beside the leader's.
  [[nodiscard]] bool came_too_late() const;
  // Whether to go to the place that the other encoder had then, though that one may be no leader.
  [[nodiscard]] bool is_behind(Instant said_at, Duration place) const;
  // When the leader's recording was at its beginning. None once this one has caught up and hears no leader.
  [[nodiscard]] std::optional<Instant> leaders_start(Instant now) const;
  // Zero if it has no place yet.
  [[nodiscard]] Duration played(Instant now) const;

 private:
  [[nodiscard]] bool is_bound(Instant now) const;
  [[nodiscard]] bool is_apart(Instant now) const;

  const Instant made_at_;
  mutable std::mutex mutex_;
  bool is_recording_ = false;
  std::optional<Instant> start_;
  Duration length_read_{};
  Instant heard_at_ = kLongAgo;
  Duration leaders_place_{};  // at that time
  Instant leaders_start_;
  bool is_off_ = false;
  bool was_in_step_ = false;
};

}  // namespace holdfast::inline media
