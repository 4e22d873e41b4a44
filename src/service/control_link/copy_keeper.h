#pragma once

#include <atomic>

#include "control/copy/copy_folder.h"
#include "service/control_link/poster.h"

namespace holdfast::inline service {

// Keeps a copy of a lone control host's catalogue, which it cannot read, and hands it back when asked.
class CopyKeeper {
 public:
  // Whether a host with these settings can.
  static bool is_able(const ServerSettings& settings) {
    return settings.control.size() == 1 && !settings.state_dir.empty();
  }

  CopyKeeper(const ServerSettings& settings, HostId id);

  // These three are thread-safe.
  void set_wanted(bool is_wanted) { is_wanted_ = is_wanted; }
  [[nodiscard]] bool has_copy() const { return has_copy_; }
  void stop() { is_stopped_ = true; }
  // Does control's tasks until something fails, or it neither has a copy nor is wanted. It does not throw.
  void serve();

 private:
  // Gives what it has read, if that was the task.
  [[nodiscard]] CopyPiece carry_out(const CopyTask& task) const;

  HostId id_;
  CopyFolder folder_;
  Poster control_;
  bool has_failed_ = false;
  std::atomic<bool> is_wanted_ = false;
  std::atomic<bool> has_copy_ = false;
  std::atomic<bool> is_stopped_ = false;
};

}  // namespace holdfast::inline service
