#include "control/steering/recording_pauses.h"

#include "control/steering/record_switches.h"

namespace holdfast::inline control {
namespace {

// A long weekend.
constexpr std::chrono::days kPausesListedFor{4};
constexpr std::size_t kMostPauses = 500;

}  // namespace

void note_pauses(sys_seconds now, const Bulletin& last, Bulletin& next) {
  note_switches(last, next);
  for (const auto& [id, lecture] : next.lectures) {
    const bool is_on = lecture.booking.record;
    const bool was_open = last.lectures.contains(id);
    const bool was_unlisted = was_open && !last.lectures.at(id).booking.record && !next.pauses.contains(id);
    if (is_on && !was_unlisted && !next.pauses.contains(id)) continue;
    std::vector<RecordingPause>& pauses = next.pauses[id];
    const auto is_open = [](const RecordingPause& pause) { return pause.until == sys_seconds{}; };
    // Recorders erase what is in a pause, so one whose beginning is not known begins now.
    if (was_unlisted || (!is_on && std::ranges::none_of(pauses, is_open)))
      pauses.push_back({last.revision + 1, was_open ? now : sys_seconds{}, {}, was_unlisted});
    for (RecordingPause& pause : pauses) {
      if (is_on && is_open(pause)) pause.until = now + 1s;
    }
    if (pauses.size() > kMostPauses) pauses.erase(pauses.begin());
  }
  std::erase_if(next.pauses, [&](const auto& each) {
    const auto& [id, pauses] = each;
    // No recorder was at work when a pause began that the lecture opened with.
    return !next.lectures.contains(id) && (pauses.empty() || pauses.back().from + kPausesListedFor < now);
  });
}

}  // namespace holdfast::inline control
