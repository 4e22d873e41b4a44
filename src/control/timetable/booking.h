#pragma once

#include <chrono>
#include <span>

#include "core/wire/lecture_plan.h"

// The timetable, and what it asks of a stream's plan. None of it does I/O.
namespace holdfast::inline control {

using std::chrono::sys_seconds;

inline constexpr std::size_t kMaxTitleBytes = 200;
// A lecture lets students and its presenter in so long before its start. For as long before its end, an
// absence of its source ends it as it does any other.
inline constexpr std::chrono::minutes kChangeOfLectures{15};

struct BookedLecture {
  enum class State : std::uint8_t { kPlanned, kEnded, kRemoved };

  LectureId id{};
  std::string stream;
  std::string title;
  sys_seconds from;
  sys_seconds until;
  bool is_always_on = false;  // its source never stops, so it begins at `from` with whatever that shows
  State state{};

  friend bool operator==(const BookedLecture&, const BookedLecture&) = default;

  [[nodiscard]] bool is_over(sys_seconds now) const { return state != State::kPlanned || now >= until; }
};

// Throws std::invalid_argument that names the field and the cause.
void require_sound(const BookedLecture& booking);

// The id that a lecture of the stream would get if it started then. So a later lecture has a higher id, and
// there is room between two for those that nobody has booked.
LectureId lecture_id_at(std::string_view stream, sys_seconds start);

// The plan that should follow `plan`, if one is due. `bookings` are the stream's from that plan's id on, in
// order.
std::optional<LecturePlan> plan_due(sys_seconds now, const LecturePlan& plan,
                                    std::span<const BookedLecture> bookings);

}  // namespace holdfast::inline control
