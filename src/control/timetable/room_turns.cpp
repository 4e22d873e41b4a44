#include "control/timetable/room_turns.h"

#include <algorithm>

namespace holdfast::inline control {
namespace {

// Each early call costs the pool a decoder. Encoders start by themselves at the longer time.
constexpr Duration kShortestLead = 15s;
constexpr Duration kLongestLead = 5min;
// The run-up covers so much.
constexpr Duration kHarmlessLateness = 1s;
constexpr Duration kLongestLag = 5s;

}  // namespace

Duration clock_lag(std::chrono::sys_time<Duration> campus, std::chrono::sys_time<Duration> own) {
  return own > campus && own - campus <= kLongestLag ? own - campus : Duration{};
}

std::vector<LectureId> lectures_to_feed(std::chrono::sys_time<Duration> now,
                                        std::span<const BookedLecture> lectures, const RoomSending& sending) {
  const auto is_on = [now](const BookedLecture& each) {
    return now >= each.has_room_from() && now < each.until;
  };
  // Only a restore of the catalogue can double a booking. Nothing then tells whose the room is.
  const bool is_disputed = std::ranges::count_if(lectures, is_on) > 1;
  const Duration lead =
      std::min(kLongestLead, kShortestLead + (2 * sending.key_interval.value_or(kLongestLead)));
  const auto sent = now - sending.latency;
  std::vector<LectureId> fed;
  for (const BookedLecture& lecture : lectures) {
    const sys_seconds from = lecture.has_room_from();
    // Its encoders go by its start, and may not know of a queue.
    const auto late_room = lecture.orders.find(Ordered::kLateRoom);
    const bool is_unguarded =
        late_room != lecture.orders.end() || (sending.late > kHarmlessLateness && sent >= from);
    const sys_seconds own_from = late_room == lecture.orders.end() ? from : std::max(from, late_room->second);
    const bool may_be_of_the_last = is_unguarded && sent - sending.late < own_from + kRunUpOfARoom;
    if (lecture.input.empty() && now >= from - lead && now + sending.clock_lag < lecture.until &&
        !may_be_of_the_last && !(is_disputed && is_on(lecture)))
      fed.push_back(lecture.id);
  }
  return fed;
}

}  // namespace holdfast::inline control
