#include "transport/net/spare_cores.h"

#include <sched.h>

#include <algorithm>
#include <fstream>
#include <sstream>
#include <utility>

#include "transport/net/process_room.h"

namespace holdfast::inline transport {
namespace {

// Of a line of /proc/stat. Those that follow count guests' time again.
constexpr int kColumns = 8;
constexpr int kIdleColumn = 3;
constexpr int kDiskWaitColumn = 4;

}  // namespace

SpareCores::SpareCores(std::filesystem::path root) : root_(std::move(root)) {
  if (const ProcessRoom room = measure_room(root_); room.cores < room.cpus) quota_ = room.cores;
}

SpareCores::Reading SpareCores::read(Instant now) const {
  Reading reading{.at = now, .groups_time = quota_ ? group_cpu_time(root_) : std::nullopt};
  cpu_set_t own{};
  sched_getaffinity(0, sizeof own, &own);
  std::ifstream file(root_ / "proc/stat");
  std::string line;
  std::getline(file, line);  // the sum of the rest
  while (std::getline(file, line) && line.starts_with("cpu")) {
    std::istringstream columns(line.substr(3));
    if (unsigned cpu = 0; !(columns >> cpu) || CPU_ISSET(cpu, &own) == 0) continue;
    double ticks = 0;
    for (int column = 0; column < kColumns && columns >> ticks; ++column) {
      reading.ticks += ticks;
      if (column == kIdleColumn || column == kDiskWaitColumn) reading.idle_ticks += ticks;
    }
  }
  return reading;
}

double SpareCores::share(Instant now) {
  if (now < last_.at + kPeriod) return share_;
  const Reading before = std::exchange(last_, read(now));
  if (before.at == kLongAgo) return share_;
  const double ticks = last_.ticks - before.ticks;
  share_ = ticks > 0 ? (last_.idle_ticks - before.idle_ticks) / ticks : 1;
  if (quota_ && before.groups_time && last_.groups_time) {
    const double cores = to_seconds(*last_.groups_time - *before.groups_time) / to_seconds(now - before.at);
    share_ = std::min(share_, 1 - (cores / *quota_));
  }
  return share_ = std::clamp(share_, 0.0, 1.0);
}

}  // namespace holdfast::inline transport
