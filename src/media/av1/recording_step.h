#pragma once

#include <mutex>
#include <optional>

#include "core/source/source.h"

namespace holdfast::inline media {

// Compares this encoder's place in a recording with the leader's in the same one. Any thread may call.
class RecordingStep {
 public:
  void set_recording(RecordingMarks recording);
  // A picture from so far into it is being shown.
  void on_picture(Instant now, Duration played);
  // The end of the leader's copy is not told, since that one may be cut short.
  void on_leader(Instant now, const RecordingPlace& leaders);

  // Its pictures are not those that the class has come to.
  [[nodiscard]] bool is_off() const;
  // When the leader's copy was at its beginning. None once this one has caught up and hears no leader.
  [[nodiscard]] std::optional<Instant> leaders_start(Instant now) const;
  [[nodiscard]] RecordingPlace place(Instant now) const;

 private:
  void compare(Instant now);

  mutable std::mutex mutex_;
  RecordingMarks recording_;
  std::optional<Instant> start_;
  Instant leaders_start_ = kLongAgo;
  Instant heard_at_ = kLongAgo;
  bool is_off_ = false;
};

}  // namespace holdfast::inline media
