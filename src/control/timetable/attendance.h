#pragma once

#include <map>
#include <span>
#include <vector>

#include "control/timetable/booking.h"

namespace holdfast::inline control {

// A time for which one relay had a seat for one student. It is told again as it grows.
struct Stay {
  LectureId lecture{};
  std::string student;
  sys_seconds from;
  sys_seconds until;

  friend auto operator<=>(const Stay&, const Stay&) = default;
};

// A line for each.
std::string write_stays(std::span<const Stay> stays);
// Throws std::invalid_argument.
std::vector<Stay> read_stays(std::string_view text);
// Sorts them, and joins a student's that overlap or are only a short break apart. So neither a second device
// nor a repeated report adds anything, and what a relay took with it when it died is made good.
void join_stays(std::vector<Stay>& stays);

// A row for each student, after the columns' names. `names` is by student.
std::string attendance_csv(const BookedLecture& lecture, std::vector<Stay> stays,
                           const std::map<std::string, std::string>& names);
// In quotes, and after an apostrophe where a spreadsheet would run it, or turn it into a date or another
// number.
std::string csv_text(std::string_view text);

}  // namespace holdfast::inline control
