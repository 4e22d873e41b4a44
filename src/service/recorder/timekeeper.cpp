#include "service/recorder/timekeeper.h"

#include <ranges>
#include <utility>

#include "core/base/age_mark.h"
#include "service/recorder/assurance.h"

namespace holdfast::inline service {
namespace {

// What has no mark may be a little late, and no encoder sees the delay inside its sender.
constexpr Duration kUnseenDelay = kUnmarkedAge + 1s;
// The note is written again for each change of its bearings.
constexpr Duration kLeadError = 100ms;
constexpr Duration kEpochError = 500ms;
constexpr Duration kSleep = 2s;
constexpr Duration kSourceAwaited = 3s;
// Of a pause's beginning, by the note, whose dates are rounded down.
constexpr Duration kLastEntryWithin = 2s;
constexpr Duration kFedAfterTheEnd = 10s;
constexpr Duration kLongestBacklog = 4min;
// A live note is stored in each minute, and its disk may be slow.
constexpr Duration kNoteBehind = 90s;

}  // namespace

Timekeeper::Timekeeper(Instant now, ArchiveWallTime wall, const RecordingNote& stored)
    : started_at_(now),
      clock_(now, std::max<ArchiveWallTime>(wall, stored.until)),
      pauses_(stored.pauses),
      bearings_(stored.bearings),
      recorded_before_(std::chrono::floor<std::chrono::minutes>(stored.until) + kNoteBehind),
      was_set_back_(wall < stored.until),
      first_entry_(stored.bytes > 0 ? ArchiveWallTime(stored.from) : ArchiveWallTime::max()) {}

void Timekeeper::follow_wall(Instant now, ArchiveWallTime wall, bool has_entries) {
  if (has_entries) first_entry_ = std::min(first_entry_, clock_.at(now));
  if (has_entries || !pauses_.empty()) return;
  clock_ = {now, wall};
  bearings_ = {};
}

void Timekeeper::follow_source(Instant now, std::uint32_t epoch, SourceTime source_now) {
  if (!std::exchange(is_set_, true)) {
    if (epoch == bearings_.epoch) {
      clock_ = {now, bearings_.epoch_began + source_now};
    } else if (const auto lead = std::exchange(bearings_.lead, std::nullopt)) {
      // The new clock also dates what the relays have kept of this epoch.
      auto& former = bearings_.former_leads;
      const Instant first = std::min(started_at_, now - std::min(source_now, kLongestBacklog));
      // No pause could tell apart two entries that have one date.
      if (was_set_back_) clock_ = {first, recorded_before_};
      const ArchiveWallTime since = clock_.at(first);
      former[former.empty() ? since : std::max(since, former.rbegin()->first + 1us)] = *lead;
    }
  }
  // A machine that is suspended counts no time. Only the source shows that, since any date may be set.
  if (epoch == bearings_.epoch && bearings_.epoch_began + source_now > clock_.at(now) + kSleep) {
    clock_ = {now, bearings_.epoch_began + source_now};
    leapt_at_ = now;
  }
  const ArchiveWallTime began = clock_.at(now) - source_now;
  if (std::exchange(bearings_.epoch, epoch) != epoch || abs(began - bearings_.epoch_began) > kEpochError)
    bearings_.epoch_began = began;
}

void Timekeeper::follow_campus(Instant now, ArchiveWallTime campus) {
  const bool was_set = std::exchange(is_set_, true);
  if (bearings_.lead && !was_set) clock_ = {now, campus + *bearings_.lead};
  if (bearings_.lead && campus + *bearings_.lead > clock_.at(now) + kSleep) leapt_at_ = now;
  const Duration lead = clock_.at(now) - campus;
  if (!bearings_.lead || abs(lead - *bearings_.lead) > kLeadError) bearings_.lead = lead;
}

void Timekeeper::note_fed(Instant now) {
  fed_at_ = clock_.at(now);
  keep_fed_at();
}

void Timekeeper::note_fed_at_the_end(Instant now) {
  if (bearings_.fed_at_the_end == ArchiveWallTime{}) bearings_.fed_at_the_end = clock_.at(now);
}

// Once for each pause, since the note is then written.
void Timekeeper::keep_fed_at() {
  if (is_off_the_record(pauses_, fed_at_) &&
      (bearings_.fed_in_a_pause == ArchiveWallTime{} ||
       next_on_the_record(pauses_, bearings_.fed_in_a_pause) <= fed_at_))
    bearings_.fed_in_a_pause = fed_at_;
}

bool Timekeeper::has_all_that_was_public(const RecordingNote& stored) const {
  // The disk may not have taken all by then. Much later entries show that it was not the end.
  const ArchiveWallTime end = bearings_.fed_at_the_end;
  if (end != ArchiveWallTime{} && stored.until + kLastEntryWithin >= end &&
      stored.until <= end + kFedAfterTheEnd)
    return true;
  const ArchiveWallTime fed =
      std::max<ArchiveWallTime>(bearings_.fed_in_a_pause, stored.until + kLastEntryWithin);
  return is_off_the_record(stored.pauses, fed) && next_on_the_record(stored.pauses, fed) >= ended_by_;
}

ArchiveWallTime Timekeeper::as_dated_then(ArchiveWallTime date, bool is_end) const {
  if (!bearings_.lead) return date;
  const ArchiveWallTime campus = date - *bearings_.lead;
  for (const auto& [until, lead] : bearings_.former_leads | std::views::reverse) {
    if (date >= until) break;
    date = is_end ? campus + lead : std::min(campus + lead, until);
  }
  return date;
}

ArchiveWallTime Timekeeper::as_end_of_pause(ArchiveWallTime from, ArchiveWallTime date) const {
  ArchiveWallTime end = as_dated_then(date, /*is_end=*/true);
  if (!bearings_.lead) return end;
  for (const auto& [until, lead] : bearings_.former_leads) {
    if (from <= until) end = std::max(end, std::min(date - *bearings_.lead + lead, recorded_before_));
  }
  return end;
}

std::optional<ArchiveWallTime> Timekeeper::date_of_caption(Instant posted_at) const {
  const ArchiveWallTime date = clock_.at(posted_at);
  if (!bearings_.lead && bearings_.former_leads.upper_bound(date) != bearings_.former_leads.end())
    return std::nullopt;
  return as_dated_then(date, /*is_end=*/false);
}

void Timekeeper::follow(Instant now, ArchiveWallTime wall, Instant current_at, const Bulletin& bulletin,
                        LectureId lecture) {
  if (bulletin.has_ended(lecture)) ended_by_ = std::min(ended_by_, clock_.at(now));
  if (bearings_.lead) wall = clock_.at(now) - *bearings_.lead;
  if (leapt_at_ && now < *leapt_at_ + kSourceAwaited) return;
  if (std::exchange(leapt_at_, std::nullopt)) current_at = kLongAgo;
  Pauses listed;
  std::optional<std::uint64_t> first_listed;
  if (const auto found = bulletin.pauses.find(lecture); found != bulletin.pauses.end()) {
    for (const RecordingPause& pause : found->second) {
      if (pause.began_earlier) first_listed = pause.revision;
      Pause& own = listed[pause.revision];
      // This recorder may have been restored with control, which then had nothing newer and was wrong.
      const bool may_be_old =
          !pauses_.contains(pause.revision) &&
          (pause.was_lost || (now < started_at_ + kHandedBackWithin && pause.revision < bulletin.revision));
      const Instant earliest = may_be_old ? kLongAgo : std::min(current_at, now);
      const auto date = [&](sys_seconds stamp) {
        // A date to come shows that it has missed a step of the campus's time.
        const ArchiveWallTime campus = stamp > wall + kSleep ? ArchiveWallTime(bulletin.made_at) : wall;
        return clock_.at(std::clamp<Instant>(now - (campus - stamp), earliest, now));
      };
      if (pause.until != sys_seconds{}) {
        // By now `earliest` may be later than the beginning that it knows.
        const ArchiveWallTime from =
            std::min(date(pause.from),
                     pauses_.contains(pause.revision) ? pauses_.at(pause.revision).from : Pause::kOpen);
        own.until = as_end_of_pause(from, date(pause.until)) + kUnseenDelay;
      }
      if (pause.from != sys_seconds{}) {
        own.from = as_dated_then(date(pause.from), /*is_end=*/false);
      } else if (first_entry_ < own.until - 2 * kUnseenDelay) {
        own.from = clock_.at(now);  // a control service that was restored has opened it a second time
      }
    }
  }
  merge_pauses(pauses_, listed);
  keep_fed_at();
  if (first_listed) known_from_ = pauses_.at(*first_listed).from;
  // A control service that was restored may have forgotten a pause, which would then never end.
  const auto open = bulletin.lectures.find(lecture);
  if (open == bulletin.lectures.end() || !open->second.booking.record) return;
  for (auto& [revision, pause] : pauses_) {
    if (pause.until == Pause::kOpen && revision < bulletin.revision)
      pause.until = as_end_of_pause(pause.from, clock_.at(now)) + kUnseenDelay;
  }
}

}  // namespace holdfast::inline service
