#pragma once

#include <future>

#include "service/relay_server/attendance_book.h"
#include "service/server/side_thread.h"
#include "service/settings/server_settings.h"

namespace holdfast::inline service {

inline constexpr Duration kRollCallPeriod = 1s;

// Tells control who has had a seat here, and keeps on disk what control has not taken. Each has a thread of
// its own, so neither waits for the other.
class AttendanceTaker {
 public:
  AttendanceTaker(EventLoop& loop, const ServerSettings& settings, RelayId id);
  // Waits for the disk, and briefly for control, since a retired relay never starts again.
  ~AttendanceTaker();
  AttendanceTaker(const AttendanceTaker&) = delete;
  AttendanceTaker& operator=(const AttendanceTaker&) = delete;

  // Those who have a seat just now.
  void add(std::vector<Stay> seen);
  [[nodiscard]] bool has_untold() const { return !book_->is_told(); }

 private:
  std::shared_ptr<AttendanceBook> book_;
  std::shared_ptr<std::promise<void>> last_call_;
  SideThread::Job keep_;
  SideThread keeper_;
  SideThread sender_;
};

}  // namespace holdfast::inline service
