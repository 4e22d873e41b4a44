#include "control/steering/recording_pauses.h"

namespace holdfast::inline control {
namespace {

// A long weekend.
constexpr std::chrono::days kPausesListedFor{4};
constexpr std::size_t kMostPauses = 500;

}  // namespace

void note_pauses(sys_seconds now, const Bulletin& last, Bulletin& next) {
  for (const auto& [id, lecture] : next.lectures) {
    const auto before = last.lectures.find(id);
    const bool is_on = lecture.booking.record;
    const bool is_switched = before != last.lectures.end() && before->second.booking.record != is_on;
    // After a restore the pauses may disagree with the booking, with no switch.
    if (!is_switched && !next.pauses.contains(id)) continue;
    std::vector<RecordingPause>& pauses = next.pauses[id];
    const auto is_open = [](const RecordingPause& pause) { return pause.until == sys_seconds{}; };
    if (std::ranges::none_of(pauses, is_open) && (is_switched || !is_on)) {
      const sys_seconds earliest = pauses.empty() ? sys_seconds{} : pauses.back().until;
      pauses.push_back({last.revision + 1, is_on ? earliest : now});
    }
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
