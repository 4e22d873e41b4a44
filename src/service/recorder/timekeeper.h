#pragma once

#include "control/bulletin/bulletin.h"
#include "core/tape/tap.h"
#include "service/recorder/recording_clock.h"
#include "service/recording_note/recording_note.h"

namespace holdfast::inline service {

// Dates one lecture's entries at one recorder, and knows whether it has been there until the end. A date
// orders the epochs, and has no say in what is kept.
class Timekeeper {
 public:
  // It goes on from `stored`, which is empty if nothing has been recorded.
  Timekeeper(Instant now, ArchiveWallTime wall, const RecordingNote& stored);

  // Takes the machine's time until something has been dated.
  void follow_wall(Instant now, ArchiveWallTime wall, bool has_entries);
  // After a restart, the first of these two to be called sets the clock as it ran before.
  void follow_source(Instant now, std::uint32_t epoch, SourceTime source_now);
  void follow_campus(Instant now, ArchiveWallTime campus);
  void follow(Instant now, const Bulletin& bulletin, LectureId lecture);
  [[nodiscard]] ArchiveEntry date(Taken taken);

  // Relays feed it with no backlog, and its disk takes that.
  void note_fed();
  // It has heard of the lecture's end, and relays feed it with no backlog.
  void note_fed_at_the_end(Instant now);
  // Whether the archive reaches the lecture's end, or it was fed until a pause that lasted until then.
  [[nodiscard]] bool has_all_that_was_public(const RecordingNote& stored) const;

  [[nodiscard]] const RecordingClock& clock() const { return clock_; }
  [[nodiscard]] const ClockBearings& bearings() const { return bearings_; }
  // While both encoders are known to be off the record, a number above all takes so far and below the next.
  [[nodiscard]] std::optional<Take> paused_after() const { return paused_after_; }
  // Since when it has heard control say that the lecture is recorded, or else never.
  [[nodiscard]] Instant on_since() const { return on_since_; }
  // Control's, for what no leader has judged, on a clock that is so far ahead of the campus's.
  [[nodiscard]] Pauses pauses(Duration lead) const;

 private:
  [[nodiscard]] Instant find_on_since(Instant now) const;

  Instant started_at_;
  RecordingClock clock_;
  ClockBearings bearings_;
  Pauses stored_pauses_;
  bool is_resumed_;
  std::optional<ArchiveWallTime> set_back_from_;  // the machine's clock is before some of the archive
  bool has_dated_ = false;
  bool is_set_ = false;
  Instant on_since_ = kNever;
  std::vector<RecordingPause> pauses_;
  bool has_ended_ = false;
  std::optional<Take> paused_after_;
  std::uint64_t pause_ = 0;  // control's number of it
};

}  // namespace holdfast::inline service
