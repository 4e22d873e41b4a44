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

  // Takes the machine's time until something has been dated.
  void follow_wall(Instant now, ArchiveWallTime wall, bool has_entries);
  // After a restart, the first of these two to be called sets the clock as it ran before.
  void follow_source(Instant now, std::uint32_t epoch, SourceTime source_now);
  void follow_campus(Instant now, ArchiveWallTime campus);
  // What is new in `bulletin` has happened since `current_at`, when control last had nothing newer. That
  // bounds what a wrong clock can do. `wall` stands in for the campus's time if it has never been told that.
  void follow(Instant now, ArchiveWallTime wall, Instant current_at, const Bulletin& bulletin,
              LectureId lecture);
  // After a leap of the time it waits a moment for the source, and must then be given the bulletin again.
  [[nodiscard]] bool awaits_bulletin() const { return leapt_at_.has_value(); }
  // Relays feed it, and its disk takes that.
  void note_fed(Instant now);
  // It has heard of the lecture's end, and relays feed it with no backlog.
  void note_fed_at_the_end(Instant now);
  // Whether the archive reaches the lecture's end, or recording was off from where it was last fed until
  // then.
  [[nodiscard]] bool has_all_that_was_public(const RecordingNote& stored) const;
  // The note may have pauses from another recorder.
  void learn(const RecordingNote& stored) { merge_pauses(pauses_, stored.pauses); }

  [[nodiscard]] const RecordingClock& clock() const { return clock_; }
  [[nodiscard]] const Pauses& pauses() const { return pauses_; }
  // Whether an entry that was made then may be taken from a relay.
  [[nodiscard]] bool is_on_the_record(const DateSpan& made) const {
    return made.from >= known_from_ && !is_off_the_record(pauses_, made.from, made.until);
  }
  [[nodiscard]] bool is_on_the_record(ArchiveWallTime date) const { return is_on_the_record({date, date}); }
  // Relays keep captions from the time of a former clock, on which the pauses of then lie. Nothing, until
  // control's time has shown how the two clocks differ.
  [[nodiscard]] std::optional<ArchiveWallTime> date_of_caption(Instant posted_at) const;
  [[nodiscard]] const ClockBearings& bearings() const { return bearings_; }

 private:
  // For a time that is before this start, the clock may have been another. Where the dates of the two
  // overlap, a pause covers both.
  [[nodiscard]] ArchiveWallTime as_dated_then(ArchiveWallTime date, bool is_end) const;
  // One that began on a former clock covers all that this dated in it, though it may have been ahead.
  [[nodiscard]] ArchiveWallTime as_end_of_pause(ArchiveWallTime from, ArchiveWallTime date) const;
  void keep_fed_at();

  Instant started_at_;
  RecordingClock clock_;
  Pauses pauses_;
  ClockBearings bearings_;
  ArchiveWallTime recorded_before_;  // all that the archive had at this start
  bool was_set_back_ = false;        // the machine's clock, to before some of that
  bool is_set_ = false;
  std::optional<Instant>
      leapt_at_;                // the campus's time or the source's, if no bulletin has been followed since
  ArchiveWallTime known_from_;  // before then, control did not list the pauses
  ArchiveWallTime fed_at_;
  ArchiveWallTime ended_by_ = Pause::kOpen;  // when it heard of the lecture's end
  ArchiveWallTime first_entry_ = ArchiveWallTime::max();
};

}  // namespace holdfast::inline service
