#include "service/recorder/timekeeper.h"

namespace holdfast::inline service {
namespace {

// An encoder dates what it gets, which may have been on its way for as long as the longest latency of SRT.
constexpr Duration kLongestInputDelay = 2s;

}  // namespace

Timekeeper::Timekeeper(Instant now, ArchiveWallTime wall, const RecordingNote& stored)
    : clock_(now, std::max<ArchiveWallTime>(wall, stored.until)),
      pauses_(stored.pauses),
      first_entry_(stored.bytes > 0 ? ArchiveWallTime(stored.from) : ArchiveWallTime::max()) {}

void Timekeeper::follow_wall(Instant now, ArchiveWallTime wall, bool has_entries) {
  if (has_entries) first_entry_ = std::min(first_entry_, clock_.at(now));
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
      Pause& own = listed[pause.revision];
      if (pause.until != sys_seconds{}) own.until = date(pause.until) + kLongestInputDelay;
      if (pause.from != sys_seconds{}) {
        own.from = date(pause.from);
      } else if (first_entry_ < own.until - 2 * kLongestInputDelay) {
        own.from = clock_.at(now);  // a control service that was restored has opened it a second time
      }
    }
  }
  merge_pauses(pauses_, listed);
  // A control service that was restored may have forgotten a pause, which would then never end.
  const auto open = bulletin.lectures.find(lecture);
  if (open == bulletin.lectures.end() || !open->second.booking.record) return;
  for (auto& [revision, pause] : pauses_) {
    if (pause.until == Pause::kOpen && revision < bulletin.revision)
      pause.until = clock_.at(now) + kLongestInputDelay;
  }
}

}  // namespace holdfast::inline service
