#include "service/control_server/clock_note.h"

#include <fstream>

#include "control/plan/durable_file.h"
#include "service/server/log.h"

namespace holdfast::inline service {
namespace {

constexpr std::chrono::seconds kNotePeriod{10};

sys_seconds own_time() {
  return std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
}

}  // namespace

ClockNote::ClockNote(const std::string& state_dir, std::shared_ptr<Board> board)
    : file_(state_dir.empty() ? "" : state_dir + "/control.clock"), board_(std::move(board)) {
  std::uint32_t own = 0;
  std::uint32_t campus = 0;
  if (!(std::ifstream(file_) >> own >> campus)) return;
  const std::chrono::seconds absence = own_time() - sys_seconds(own * 1s);
  // A clock that has gone back is no witness against the others.
  if (absence >= 0s) board_->expect_time(sys_seconds(campus * 1s) + absence);
}

void ClockNote::keep() try {
  if (file_.empty() || !board_->hosts_to_steer(*board_->view().bulletin)) return;
  const sys_seconds campus = board_->view().now;
  const sys_seconds own = own_time();
  if (abs(own - written_at_) < kNotePeriod && abs(campus - own - lead_) <= 2s) return;
  written_at_ = own;
  lead_ = campus - own;
  const std::string text = std::to_string(own.time_since_epoch().count()) + ' ' +
                           std::to_string(campus.time_since_epoch().count()) + '\n';
  replace_file(file_, {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()});
} catch (const std::runtime_error& error) {
  log_event(LogLevel::kWarn, "time not noted", {{"cause", error.what()}});
}

}  // namespace holdfast::inline service
