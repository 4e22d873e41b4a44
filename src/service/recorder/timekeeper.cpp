#include "service/recorder/timekeeper.h"

#include <utility>

namespace holdfast::inline service {
namespace {

// The note is written again for each change of its bearings.
constexpr Duration kLeadError = 100ms;
constexpr Duration kEpochError = 500ms;
constexpr Duration kSleep = 2s;
// Of the lecture's end, by the note, whose dates are rounded down.
constexpr Duration kLastEntryWithin = 2s;
constexpr Duration kFedAfterTheEnd = 10s;
constexpr Duration kLongestBacklog = 4min;
// A live note is stored in each minute, and its disk may be slow.
constexpr Duration kNoteBehind = 90s;
// A take that is turned off so soon has nothing.
constexpr Duration kEmptyTake = 1s;
// What has no mark of its age may be a little late.
constexpr Duration kRunUp = 2s;
// Control rounds a pause's end up. A checkpoint must not fall into what is then blanked.
constexpr Duration kRounding = 1250ms;

}  // namespace

Timekeeper::Timekeeper(Instant now, ArchiveWallTime wall, const RecordingNote& stored)
    : started_at_(now),
      clock_(now, std::max<ArchiveWallTime>(wall, stored.until)),
      bearings_(stored.bearings),
      stored_pauses_(stored.pauses),
      is_resumed_(stored.bytes > 0) {
  if (wall < stored.until)
    set_back_from_ = std::chrono::floor<std::chrono::minutes>(stored.until) + kNoteBehind;
}

void Timekeeper::follow_wall(Instant now, ArchiveWallTime wall, bool has_entries) {
  if (has_entries || has_dated_) return;
  clock_ = {now, wall};
  bearings_ = {.fed_until_pause = bearings_.fed_until_pause};
}

void Timekeeper::follow_source(Instant now, std::uint32_t epoch, SourceTime source_now) {
  if (!std::exchange(is_set_, true)) {
    if (epoch == bearings_.epoch) {
      clock_ = {now, bearings_.epoch_began + source_now};
    } else if (std::exchange(bearings_.lead, std::nullopt) && set_back_from_) {
      // The new clock also dates what the relays have kept of this epoch.
      clock_ = {std::min(started_at_, now - std::min(source_now, kLongestBacklog)), *set_back_from_};
    }
  }
  // A machine that is suspended counts no time. Only the source shows that, since any date may be set.
  if (epoch == bearings_.epoch && bearings_.epoch_began + source_now > clock_.at(now) + kSleep)
    clock_ = {now, bearings_.epoch_began + source_now};
  const ArchiveWallTime began = clock_.at(now) - source_now;
  if (std::exchange(bearings_.epoch, epoch) != epoch || abs(began - bearings_.epoch_began) > kEpochError)
    bearings_.epoch_began = began;
}

void Timekeeper::follow_campus(Instant now, ArchiveWallTime campus) {
  const bool was_set = std::exchange(is_set_, true);
  if (bearings_.lead && !was_set) clock_ = {now, campus + *bearings_.lead};
  const Duration lead = clock_.at(now) - campus;
  if (!bearings_.lead || abs(lead - *bearings_.lead) > kLeadError) bearings_.lead = lead;
}

void Timekeeper::follow(Instant now, const Bulletin& bulletin, LectureId lecture) {
  const auto open = bulletin.lectures.find(lecture);
  const bool is_open = open != bulletin.lectures.end();
  paused_after_ =
      is_open && !open->second.is_lit() ? std::optional(open->second.current_take()) : std::nullopt;
  pause_ = 0;
  const auto listed = bulletin.pauses.find(lecture);
  if (listed != bulletin.pauses.end() && std::exchange(pauses_, listed->second) != pauses_)
    on_since_ = kNever;
  if (is_open && open->second.booking.record && on_since_ == kNever) on_since_ = find_on_since(now);
  if (pauses_.empty()) return;
  const RecordingPause& last = pauses_.back();
  if (paused_after_) pause_ = last.revision;
  if (has_ended_) return;
  has_ended_ = bulletin.has_ended(lecture);
  const bool has_lasted =
      last.until == sys_seconds{} || (has_ended_ && bulletin.made_at <= last.until + kEmptyTake);
  if (!has_lasted || last.revision != bearings_.fed_until_pause) bearings_.fed_until_pause = 0;
}

// A restored control may deny a pause, so its word covers the past only for one who was recording then.
Instant Timekeeper::find_on_since(Instant now) const {
  if (pauses_.empty()) return is_resumed_ ? kLongAgo : now;
  const auto known = stored_pauses_.find(pauses_.back().revision);
  const bool saw_it_end = known != stored_pauses_.end() && known->second.until != Pause::kOpen;
  return kRounding + (saw_it_end ? now - (clock_.at(now) - known->second.until) : now + kRunUp);
}

Pauses Timekeeper::pauses(Duration lead) const {
  Pauses placed;
  for (const RecordingPause& pause : pauses_) {
    placed[pause.revision] = {pause.from == sys_seconds{} ? Pause::Time{} : pause.from + lead,
                              pause.until == sys_seconds{} ? Pause::kOpen : pause.until + lead + kRunUp};
  }
  return placed;
}

ArchiveEntry Timekeeper::date(Taken taken) {
  has_dated_ = true;
  ArchiveEntry entry{taken.kind == Taken::Kind::kFrame ? EntryKind::kFrame : EntryKind::kSound, taken.epoch,
                     taken.captured, clock_.at(taken.captured_at), std::move(taken.body)};
  if (taken.kind == Taken::Kind::kCaption) {
    entry.kind = EntryKind::kCaption;
    entry.body = caption_body(taken.caption_id, std::string(entry.body.begin(), entry.body.end()));
    entry.caption_take = taken.take;
  }
  return entry;
}

void Timekeeper::note_fed() {
  if (pause_ != 0) bearings_.fed_until_pause = pause_;
}

void Timekeeper::note_fed_at_the_end(Instant now) {
  if (bearings_.fed_at_the_end == ArchiveWallTime{}) bearings_.fed_at_the_end = clock_.at(now);
}

bool Timekeeper::has_all_that_was_public(const RecordingNote& stored) const {
  // The disk may not have taken all by then. Much later entries show that it was not the end.
  const ArchiveWallTime end = bearings_.fed_at_the_end;
  return bearings_.fed_until_pause != 0 ||
         (end != ArchiveWallTime{} && stored.until + kLastEntryWithin >= end &&
          stored.until <= end + kFedAfterTheEnd);
}

}  // namespace holdfast::inline service
