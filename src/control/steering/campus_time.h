#pragma once

#include "control/steering/host_roll.h"

namespace holdfast::inline control {

// The time to steer by. An end cannot be taken back, so a control host whose clock is ahead of every other
// host's goes by the latest of theirs.
inline sys_seconds campus_time(std::chrono::sys_time<Duration> own, const HeardHosts& hosts) {
  std::vector<std::chrono::sys_time<Duration>> clocks;
  for (const auto& [id, host] : hosts) {
    if (host.report.clock_ms != 0 && !host.is_lost())
      clocks.emplace_back(std::chrono::milliseconds(host.report.clock_ms) + host.silence);
  }
  if (clocks.size() > 1) own = std::min(own, std::ranges::max(clocks));
  return std::chrono::floor<std::chrono::seconds>(own);
}

}  // namespace holdfast::inline control
