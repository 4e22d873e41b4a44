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
    if (before == last.lectures.end() || before->second.booking.record == lecture.booking.record) continue;
    std::vector<RecordingPause>& pauses = next.pauses[id];
    if (pauses.empty() || pauses.back().until != sys_seconds{}) {
      const sys_seconds earliest = pauses.empty() ? sys_seconds{} : pauses.back().until;
      pauses.push_back({last.revision + 1, lecture.booking.record ? earliest : now});
    }
    if (lecture.booking.record) pauses.back().until = now + 1s;
    if (pauses.size() > kMostPauses) pauses.erase(pauses.begin());
  }
  std::erase_if(next.pauses, [&](const auto& each) {
    const auto& [id, pauses] = each;
    // No recorder was at work when a pause began that the lecture opened with.
    return !next.lectures.contains(id) && (pauses.empty() || pauses.back().from + kPausesListedFor < now);
  });
}

}  // namespace holdfast::inline control
