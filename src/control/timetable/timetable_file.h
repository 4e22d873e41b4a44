#pragma once

#include "control/timetable/booking.h"

namespace holdfast::inline control {

inline constexpr std::size_t kMaxTimetableBytes = std::size_t{8} << 20;

struct TimetableRow {
  std::size_t line = 0;
  BookedLecture booking;  // with no id
};

// CSV as spreadsheets save it. One line names the columns: stream, from and until, and perhaps the other
// kBookingFields. Others are passed over. Throws std::invalid_argument that names the line and the cause.
std::vector<TimetableRow> parse_timetable(std::string_view text);
// Of a text that parse_timetable() takes. Those of kBookingFields are spelled as there.
std::vector<std::string> timetable_columns(std::string_view text);

}  // namespace holdfast::inline control
