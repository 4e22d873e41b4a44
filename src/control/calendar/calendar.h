#pragma once

#include <set>

#include "control/timetable/booking.h"

namespace holdfast::inline control {

// A repeat is booked no further ahead.
inline constexpr std::chrono::days kCalendarHorizon{366};
inline constexpr std::size_t kMostCalendarLectures = 100'000;

struct CalendarLecture {
  std::size_t line = 0;   // on which its event begins
  std::string event;      // its UID, which may be empty
  BookedLecture booking;  // with no id
};

// What an iCalendar text says of the time from some moment on.
struct Calendar {
  std::vector<CalendarLecture> lectures;
  // These are UIDs with their streams. It has all the lectures of the first, and of the others it says only
  // that none starts then.
  std::set<std::pair<std::string, std::string>> whole_events;
  std::set<std::tuple<std::string, std::string, sys_seconds>> called_off;
  // Of such an event it says nothing.
  std::map<std::size_t, std::string> faults;  // by line
  std::set<std::string> unread_events;
  std::size_t all_day_events = 0;
  bool passes_horizon = false;
};

bool is_calendar(std::string_view text);
// `zone` is for times that name none, and may be empty. `shared` has the fields that a calendar lacks, such
// as class_size. Throws std::invalid_argument with the cause if the text as a whole is at fault.
Calendar read_calendar(std::string_view text, sys_seconds now, const std::string& zone, const Cell& shared);

}  // namespace holdfast::inline control
