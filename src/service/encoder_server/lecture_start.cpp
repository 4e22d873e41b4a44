#include "service/encoder_server/lecture_start.h"

#include "control/timetable/room_turns.h"
#include "transport/net/clock.h"

namespace holdfast::inline service {
namespace {

// No encoder sees the delay inside a caller. It also covers the second to which an order's time is rounded.
constexpr Duration kRunUp = 1s;

}  // namespace

void LectureStart::follow(const Duty& duty) {
  const BookedLecture& booking = duty.lecture().booking;
  const Instant now = monotonic_now();
  const CampusTime own = std::chrono::floor<Duration>(std::chrono::system_clock::now());
  const CampusTime origin = duty.campus_origin.value_or(own - now.time_since_epoch());
  const auto set = [&](std::atomic<Instant>& start, sys_seconds time, Duration run_up) {
    // An input of its own is opened only at the start, and a file must lose nothing.
    const Instant told = Instant(time - origin) + (booking.input.empty() ? run_up : -100ms);
    start = start.load() <= now ? std::min(start.load(), told) : told;
  };
  const bool has_room = !booking.room.empty();
  set(any_, booking.has_room_from(), has_room ? kRunUpOfARoom : kRunUp);
  set(page_, booking.shown_from(), kRunUp);
  // One wrong clock must end nothing early. If control is up, its word has come by then.
  if (duty.is_time_told) sure_origin_ = origin;
  if (sure_origin_) end_ = Instant(booking.until - *sure_origin_) + (has_room ? 0s : kRunUp);
}

}  // namespace holdfast::inline service
