#pragma once

#include "control/store/database.h"
#include "control/timetable/booking.h"

namespace holdfast::inline control {

// Which calendar's event a booking has come from.
struct CalendarOrigin {
  LectureId lecture{};
  std::string feed;   // empty if it has only been in files
  std::string event;  // empty if it has no UID
  std::string stream;
  sys_seconds from;
};

// It repeats a booking's stream and start, which never change, because PostgreSQL plans a join badly just
// after a large booking.
class CalendarTable {
 public:
  explicit CalendarTable(Database& database) : database_(database) {}

  void create();
  // Of the bookings that were to start after `now`, those of that feed or of one of those events.
  [[nodiscard]] std::map<LectureId, CalendarOrigin> coming(sys_seconds now, const std::string& feed,
                                                           const std::set<std::string>& events);
  // It also forgets those that are long past. A file leaves a booking with its feed.
  void note(sys_seconds now, const std::map<LectureId, CalendarOrigin>& origins);
  void take_rows(std::vector<Database::Row> rows);

 private:
  Database& database_;
};

}  // namespace holdfast::inline control
