#include "service/recorder/second_copies.h"

#include "core/base/random.h"
#include "core/wire/lecture_id.h"
#include "service/server/log.h"

namespace holdfast::inline service {
namespace {

constexpr std::size_t kOldRecordingsInATurn = 20'000;
// Two recorders agree within this after a lecture's end.
constexpr Duration kSettling = 8s;
// A restart or a short repair must not have a whole library copied to a third recorder.
constexpr Duration kPatience = 10min;
// For its copy that seeks, and the lectures that are on.
constexpr std::uint64_t kRoomLeft = 10'000'000'000;

// Nothing is lost with this recorder's disk. If this one `is_leaving`, students and the operator must not
// notice that either.
bool stands_in(const Holdings& other, const RecordingNote& note, bool is_leaving) {
  const auto covered = other.covered.find(note.lecture);
  const bool is_covered = covered != other.covered.end() && covered->second == note.digest;
  if (!note.has_ended) return is_covered;
  const auto found = other.ended.find(note.lecture);
  if (found == other.ended.end()) return false;
  const Holdings::Held& held = found->second;
  const bool is_equal = held.digest == note.digest;
  if (!is_equal && !is_covered) return false;
  if (note.has_sound_copy && !held.has_sound_copy && held.digest != note.sound_digest) return false;
  const bool is_told_alike = held.lacks_end == note.lacks_end && held.is_damaged == note.is_damaged();
  return !is_leaving || ((!held.is_coding || note.copy == 0) &&
                         (is_equal ? is_told_alike : !held.lacks_end || note.lacks_end));
}

}  // namespace

std::uint32_t SecondCopies::review(Instant now, bool is_retired, std::span<const Holdings* const> others) {
  // A retired recorder is stopped on its count, so that must be exact.
  for (const auto& some : {is_retired ? library_->all() : library_->lively(),
                           library_->next_in_turn(cursor_, kOldRecordingsInATurn)}) {
    for (const std::shared_ptr<Recording>& recording : some) {
      try {
        review(now, is_retired, others, *recording);
      } catch (const std::runtime_error&) {
        continue;  // the name holds, and the librarian reports that it is not stored
      }
    }
  }
  return static_cast<std::uint32_t>(
      std::ranges::count_if(lacks_, [](const auto& each) { return each.second.is_counted; }));
}

void SecondCopies::review(Instant now, bool is_retired, std::span<const Holdings* const> others,
                          Recording& recording) {
  RecordingNote note = recording.note();
  const LectureId id = note.lecture;
  bool is_safe =
      (!note.has_ended && !is_retired) || note.is_deleted || (note.digest == 0 && !note.has_sound_copy);
  bool has_most = true;
  std::optional<Instant> awaited_since;  // of those that are named already
  std::vector<const Holdings*> free;
  for (const Holdings* other : others) {
    if (other->is_retired) continue;
    is_safe = is_safe || (other->answers && stands_in(*other, note, is_retired));
    if (const auto held = other->ended.find(id); other->answers && held != other->ended.end())
      has_most = has_most && (held->second.bytes <= note.bytes || other->lesser.contains(id));
    if (note.recorders.contains(other->recorder)) {
      awaited_since = std::max(awaited_since.value_or(kLongAgo), other->gained_at);
    } else if (other->answers) {
      free.push_back(other);
    }
  }
  const std::size_t named = note.recorders.size();
  note.recorders.insert(self_);  // its folder may have been moved here
  if (is_safe) {
    lacks_.erase(id);
    if (note.recorders.size() > named) recording.learn(note);
    return;
  }
  Lack& lack = lacks_.try_emplace(id, Lack{now, now}).first->second;
  const bool is_settled = is_retired || now >= lack.since + kSettling;
  lack.is_counted = is_retired || ((has_most || note.has_sound_copy) && is_settled);
  if (is_settled && !free.empty() &&
      (!awaited_since || now >= std::max(*awaited_since, lack.named_at) + kPatience)) {
    const Holdings* chosen = std::ranges::min(free, {}, [&](const Holdings* other) {
      return std::tuple(other->free_bytes < note.bytes, other->free_bytes < note.bytes + kRoomLeft,
                        other->shares_host, Random(raw(id) ^ Random(other->recorder).next()).next());
    });
    log_event(LogLevel::kInfo, "second copy asked for",
              {{"lecture", format_lecture_id(id)}, {"recorder", chosen->recorder}});
    note.recorders.insert(chosen->recorder);
    lack.named_at = now;
  }
  if (note.recorders.size() > named) recording.learn(note);
}

}  // namespace holdfast::inline service
