#pragma once

#include <atomic>
#include <mutex>

#include "control/timetable/attendance.h"

namespace holdfast::inline service {

// The stays at one relay that control has not taken. Thread-safe.
class AttendanceBook {
 public:
  // Those who have a seat just now. It never waits for the other calls' work.
  void add_seen(std::vector<Stay> seen);
  // From an earlier run.
  void add_kept(const std::vector<Stay>& kept);
  // Sorted.
  std::vector<Stay> untold();
  // `told` is a part of what untold() gave. A stay that has grown since remains.
  void strike_out(std::span<const Stay> told);
  // What an earlier run kept has been added.
  void note_loaded() { is_loaded_ = true; }
  // Control has all of it. It does not wait either, and is false while it cannot tell.
  bool is_told();

 private:
  std::atomic<bool> is_loaded_ = false;
  std::mutex seen_mutex_;
  std::vector<Stay> seen_;
  std::mutex mutex_;  // guards the rest
  std::vector<Stay> going_on_;
  std::vector<Stay> untold_;
};

}  // namespace holdfast::inline service
