#pragma once

#include <stop_token>

#include "control/store/catalogue.h"
#include "service/control_server/board.h"

namespace holdfast::inline service {

// Deletes the names, attendance and forums that have expired, while its control host steers. That may take
// minutes, so it needs a thread of its own.
class Sweeper {
 public:
  Sweeper(const std::string& database, std::shared_ptr<const Board> board, std::chrono::days keeps_attendance)
      : catalogue_(database), board_(std::move(board)), keeps_attendance_(keeps_attendance) {}

  // True if it has deleted any. It stops between two steps if asked to, and does not throw.
  bool turn(const std::stop_token& stop);

 private:
  Catalogue catalogue_;
  std::shared_ptr<const Board> board_;
  std::chrono::days keeps_attendance_;
  Instant swept_at_ = kLongAgo;
};

}  // namespace holdfast::inline service
