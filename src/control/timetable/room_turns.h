#pragma once

#include <optional>

#include "control/timetable/booking.h"
#include "core/base/time.h"

namespace holdfast::inline control {

// A lecture shows nothing that its room sent so soon after its start. That covers the delay which no receiver
// can see, inside a sender that looks ahead as x264 does by default.
inline constexpr Duration kRunUpOfARoom = 2500ms;

// The campus's time is as late as the reports that it is taken from. So a room's lecture ends sooner by this:
// the lead of a host's own clock, unless that is plainly wrong.
Duration clock_lag(std::chrono::sys_time<Duration> campus, std::chrono::sys_time<Duration> own);

// How a room's encoder sends.
struct RoomSending {
  Duration latency{};  // of SRT, which a lecture's encoders are told
  Duration late{};     // on top of that, which they may not know
  std::optional<Duration> key_interval;
  Duration clock_lag{};  // of the host that it calls
};

// Which of a room's open lectures get what comes from it at that time: the one that is on, and the next,
// whose encoders need a key by its start and show nothing before then.
std::vector<LectureId> lectures_to_feed(std::chrono::sys_time<Duration> now,
                                        std::span<const BookedLecture> lectures, const RoomSending& sending);

}  // namespace holdfast::inline control
