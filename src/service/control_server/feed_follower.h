#pragma once

#include "service/control_server/board.h"
#include "service/fetch/admin_call.h"
#include "service/settings/calendar_feed.h"
#include "service/settings/control_settings.h"

namespace holdfast::inline service {

// Keeps the timetable in line with one of control.calendars. It posts the feed to the API as `lecture add`
// does, so each of a change's guards holds. It waits for the network, and so needs a thread of its own.
class FeedFollower {
 public:
  FeedFollower(const ControlSettings& settings, std::size_t index, std::shared_ptr<Board> board);

  // Does nothing until a reading is due. It does not throw.
  void turn();

 private:
  // Gives what was refused, if anything.
  std::string book(const std::string& text);

  const std::size_t index_;
  const CalendarFeed feed_;
  const Duration period_;
  const std::string token_;
  std::vector<AdminPort> hosts_;
  std::shared_ptr<Board> board_;
  Instant due_at_ = kLongAgo;
  std::string booked_text_;  // of which nothing was refused
  Instant booked_at_ = kLongAgo;
  std::string fault_;
};

}  // namespace holdfast::inline service
