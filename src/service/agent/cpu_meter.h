#pragma once

#include <utility>

#include "transport/net/process_room.h"

namespace holdfast::inline service {

// The cores that this process's cgroup keeps busy. In a container the load average is the whole machine's.
class CpuMeter {
 public:
  void measure(Instant now) {
    if (now < measured_at_ + kPeriod) return;
    const std::optional<Duration> before = std::exchange(used_, group_cpu_time());
    if (before && used_) cores_ = to_seconds(*used_ - *before) / to_seconds(now - measured_at_);
    measured_at_ = now;
  }
  [[nodiscard]] double cores_in_use() const { return cores_; }

 private:
  static constexpr Duration kPeriod = 5s;

  Instant measured_at_ = kLongAgo;
  std::optional<Duration> used_;
  double cores_ = 0;
};

}  // namespace holdfast::inline service
