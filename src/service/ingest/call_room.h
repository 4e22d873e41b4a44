#pragma once

#include "transport/net/file_limit.h"
#include "transport/net/host_limits.h"
#include "transport/net/process_room.h"

namespace holdfast::inline service {

// How many calls this process has room for. Each counts in full, though one that is early starts most of its
// threads only when its lecture opens.
class CallRoom {
 public:
  std::optional<HostLimit> limit_on_one_more(Instant now, std::size_t calls) {
    if (now >= measured_at_ + kMeasurePeriod) {
      measured_at_ = now;
      room_ = measure_room();
      files_ = raise_file_limit();
    }
    if (kOwnThreads + kThreadsOfACall * (calls + 1) > room_.own_threads + room_.spare_tasks)
      return HostLimit::kThreads;
    if (kFilesOfACall * (calls + 1) > files_) return HostLimit::kFiles;
    return std::nullopt;
  }

 private:
  static constexpr Duration kMeasurePeriod = 100ms;
  // With some for copies that are dialled anew.
  static constexpr std::size_t kOwnThreads = 24;
  static constexpr std::size_t kThreadsOfACall = 8;
  // It opens five. The rest is for callers who have yet to show a key.
  static constexpr std::size_t kFilesOfACall = 8;

  Instant measured_at_ = kLongAgo;
  ProcessRoom room_;
  std::size_t files_ = 0;
};

}  // namespace holdfast::inline service
