#include "service/records/excerpt.h"

#include <algorithm>
#include <atomic>
#include <future>
#include <unordered_map>

#include "service/records/event_codec.h"
#include "transport/net/process_room.h"

namespace holdfast::inline service {
namespace {

constexpr Duration kLongGap = 150ms;

bool comes_with_each_frame(const Event& event) {
  switch (event.kind) {
    case EventKind::kConfirmed:
      return !is_key(event.frame_kind);
    case EventKind::kSentUpward:
    case EventKind::kSent:
    case EventKind::kHeard:
    case EventKind::kReceived:
    case EventKind::kDisplayed:
    case EventKind::kPlayed:
      return true;
    default:
      return false;
  }
}

struct Followed {
  bool is_traced = false;
  bool is_picture_kept = true;
  StampedEvent picture{.at = -kForever};  // its last, whose `count` is of those left out just before it
};
using FollowedViewers = std::unordered_map<ViewerId, Followed>;

std::vector<StampedEvent> choose_events(const StoredLog& log, FollowedViewers viewers) {
  std::vector<StampedEvent> kept;
  EventReader reader(log);
  for (StampedEvent stamped; reader.next(stamped);) {
    // Its times have been put right already.
    if (stamped.event.kind == EventKind::kClockSet) continue;
    Followed& viewer = viewers[stamped.event.viewer];
    bool keeps = viewer.is_traced || !comes_with_each_frame(stamped.event);
    if (stamped.event.kind == EventKind::kDisplayed) {
      keeps |= stamped.at - viewer.picture.at > kLongGap;
      if (keeps && !viewer.is_picture_kept) kept.push_back(viewer.picture);
      if (!keeps && !viewer.is_picture_kept) stamped.event.count = viewer.picture.event.count + 1;
      viewer.picture = stamped;
      viewer.is_picture_kept = keeps;
    }
    if (keeps) kept.push_back(stamped);
  }
  for (const auto& [id, viewer] : viewers) {
    if (!viewer.is_picture_kept) kept.push_back(viewer.picture);
  }
  std::ranges::stable_sort(kept, {}, &StampedEvent::at);
  return kept;
}

struct CopiedClock final : TrueClock {
  [[nodiscard]] TrueTime now() const override { return time; }
  TrueTime time{};
};

}  // namespace

void write_excerpt(const Records& records, const std::set<ViewerNumber>& traced, RecordStore& excerpt) {
  FollowedViewers viewers;
  for (const LabNote& note : records.notes) {
    excerpt.note(note);
    const auto* life = std::get_if<LifeNote>(&note);
    if (life != nullptr && traced.contains(life->number)) viewers[life->viewer].is_traced = true;
  }
  std::atomic<std::size_t> next = 0;
  const auto copy_logs = [&] {
    for (std::size_t index = next++; index < records.logs.size(); index = next++) {
      CopiedClock clock;
      const auto copy = excerpt.open_log(records.logs[index].owner, clock);
      for (const StampedEvent& stamped : choose_events(records.logs[index], viewers)) {
        clock.time = stamped.at;
        copy->record(stamped.event);
      }
    }
  };
  std::vector<std::future<void>> threads(measure_room().busy_threads());
  for (std::future<void>& thread : threads) thread = std::async(std::launch::async, copy_logs);
  for (std::future<void>& thread : threads) thread.get();
}

}  // namespace holdfast::inline service
