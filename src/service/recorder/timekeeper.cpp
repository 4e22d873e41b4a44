#include "service/recorder/timekeeper.h"

namespace holdfast::inline service {

Timekeeper::Timekeeper(Instant now, ArchiveWallTime wall, const RecordingNote& stored)
    : clock_(now, std::max<ArchiveWallTime>(wall, stored.until)), pauses_(stored.pauses) {}

void Timekeeper::follow_wall(Instant now, ArchiveWallTime wall, bool has_entries) {
  if (pauses_.empty() && (!has_entries || wall > clock_.at(now))) clock_ = {now, wall};
}

void Timekeeper::follow(Instant now, ArchiveWallTime wall, Instant current_at, const Bulletin& bulletin,
                        LectureId lecture) {
  const auto date = [&](sys_seconds stamp) {
    return clock_.at(std::clamp<Instant>(now - (wall - stamp), std::min(current_at, now), now));
  };
  Pauses listed;
  if (const auto found = bulletin.pauses.find(lecture); found != bulletin.pauses.end()) {
    for (const RecordingPause& pause : found->second) {
      listed[pause.revision] = {pause.from == sys_seconds{} ? Pause::Time{} : date(pause.from),
                                pause.until == sys_seconds{} ? Pause::kOpen : date(pause.until)};
    }
  }
  merge_pauses(pauses_, listed);
  // A control service that was restored may have forgotten a pause, which would then never end.
  const auto open = bulletin.lectures.find(lecture);
  if (open == bulletin.lectures.end() || !open->second.booking.record) return;
  for (auto& [revision, pause] : pauses_) {
    if (pause.until == Pause::kOpen && revision < bulletin.revision) pause.until = clock_.at(now);
  }
}

}  // namespace holdfast::inline service
