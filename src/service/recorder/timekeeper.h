#pragma once

#include "control/bulletin/bulletin.h"
#include "service/recorder/recording_clock.h"
#include "service/recording_note/recording_note.h"

namespace holdfast::inline service {

// One lecture's clock at one recorder, and the times on it for which recording was off.
class Timekeeper {
 public:
  Timekeeper() = default;
  // It goes on from `stored`, which is empty if nothing has been recorded.
  Timekeeper(Instant now, ArchiveWallTime wall, const RecordingNote& stored);

  // Takes the machine's time as far as that does no harm.
  void follow_wall(Instant now, ArchiveWallTime wall, bool has_entries);
  // What is new in `bulletin` has happened since `current_at`, when control last had nothing newer. That
  // bounds what a wrong clock can do, here or there.
  void follow(Instant now, ArchiveWallTime wall, Instant current_at, const Bulletin& bulletin,
              LectureId lecture);
  // The note may have pauses from another recorder.
  void learn(const RecordingNote& stored) { merge_pauses(pauses_, stored.pauses); }

  [[nodiscard]] const RecordingClock& clock() const { return clock_; }
  [[nodiscard]] const Pauses& pauses() const { return pauses_; }

 private:
  RecordingClock clock_;
  Pauses pauses_;
  ArchiveWallTime first_entry_ = ArchiveWallTime::max();
};

}  // namespace holdfast::inline service
