#pragma once

#include "control/timetable/attendance.h"
#include "service/server/side_thread.h"
#include "service/settings/server_settings.h"

namespace holdfast::inline service {

inline constexpr Duration kRollCallPeriod = 1s;

// Tells control who has had a seat here, on a thread of its own. What control has not taken is kept on disk.
class AttendanceTaker {
 public:
  AttendanceTaker(EventLoop& loop, const ServerSettings& settings, RelayId id);

  // Those who have a seat just now.
  void add(std::vector<Stay> seen);

 private:
  struct Book;

  std::shared_ptr<Book> book_;
  SideThread sender_;
};

}  // namespace holdfast::inline service
