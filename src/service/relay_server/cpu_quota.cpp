#include "service/relay_server/cpu_quota.h"

#include <algorithm>
#include <cmath>
#include <fstream>
#include <string>

#include "core/base/usable_cores.h"

namespace holdfast::inline service {
namespace {

double quota_of(const std::filesystem::path& group) {
  double time = 0;
  double period = 0;
  std::ifstream(group / "cpu.max") >> time >> period;
  std::ifstream(group / "cpu.cfs_quota_us") >> time;
  std::ifstream(group / "cpu.cfs_period_us") >> period;
  return time > 0 && period > 0 ? time / period : HUGE_VAL;
}

}  // namespace

double cpu_quota(const std::filesystem::path& root) {
  double cores = HUGE_VAL;
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string id, controllers, own; std::getline(groups, id, ':') &&
                                         std::getline(groups, controllers, ':') &&
                                         std::getline(groups, own);) {
    // Version 2 names no controller, and version 1 has a folder for each line.
    std::filesystem::path group = root / "sys/fs/cgroup" / controllers;
    for (const std::filesystem::path& step : std::filesystem::path(own)) {
      group /= step.relative_path();
      cores = std::min(cores, quota_of(group));
    }
  }
  return cores;
}

double quota_for_each(std::uint32_t threads) {
  return std::min(cpu_quota() / std::min<double>(threads, usable_cores()), 1.0);
}

}  // namespace holdfast::inline service
