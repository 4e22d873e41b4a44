#include "service/relay_server/cpu_quota.h"

#include <algorithm>
#include <cmath>
#include <fstream>
#include <string>

namespace holdfast::inline service {

double cpu_quota(const std::filesystem::path& root) {
  constexpr std::string_view kUnified = "0::";
  std::filesystem::path own = "/";
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    if (line.starts_with(kUnified)) own = line.substr(kUnified.size());
  }
  double cores = HUGE_VAL;
  std::filesystem::path group = root / "sys/fs/cgroup";
  for (const std::filesystem::path& step : own) {
    group /= step.relative_path();
    double time = 0;
    double period = 0;
    if (std::ifstream(group / "cpu.max") >> time >> period) cores = std::min(cores, time / period);
  }
  return cores;
}

}  // namespace holdfast::inline service
