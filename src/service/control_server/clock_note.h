#pragma once

#include <filesystem>

#include "service/control_server/board.h"

namespace holdfast::inline service {

// Keeps on disk how the campus's time stands to this control host's clock. So after a restart the board can
// tell which clocks have leapt ahead meanwhile.
class ClockNote {
 public:
  // Tells the board what the last process left in `state_dir`, which may be empty.
  ClockNote(const std::string& state_dir, std::shared_ptr<Board> board);

  // It waits for the disk, and does not throw.
  void keep();

 private:
  std::filesystem::path file_;
  std::shared_ptr<Board> board_;
  sys_seconds written_at_;       // by its own clock
  std::chrono::seconds lead_{};  // of the campus's time
};

}  // namespace holdfast::inline service
