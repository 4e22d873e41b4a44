#include "transport/net/process_room.h"

#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <fstream>
#include <sstream>
#include <string>
#include <vector>

namespace holdfast::inline transport {
namespace {

namespace fs = std::filesystem;

struct Mount {
  fs::path shown;  // the group that it begins at
  fs::path place;
  std::string controllers;  // among other options; empty for version 2
};

bool names(const std::string& list, const std::string& item) {
  return (',' + list + ',').find(',' + item + ',') != std::string::npos;
}

// The kernel writes a space as \040, and a backslash, which systemd's names have, as \134.
std::string unescaped(std::string path) {
  for (std::size_t at = path.find('\\'); at != std::string::npos && at + 3 < path.size();
       at = path.find('\\', at + 1))
    path.replace(at, 4, 1, static_cast<char>(std::strtol(path.substr(at + 1, 3).c_str(), nullptr, 8)));
  return path;
}

std::vector<Mount> cgroup_mounts(const fs::path& root) {
  std::vector<Mount> mounts;
  std::ifstream table(root / "proc/self/mountinfo");
  for (std::string line; std::getline(table, line);) {
    const std::size_t type_at = line.find(" - cgroup");
    if (type_at == std::string::npos) continue;
    std::string skipped;
    std::string shown;
    std::string place;
    std::string type;
    std::string options;
    std::istringstream(line) >> skipped >> skipped >> skipped >> shown >> place;
    std::istringstream(line.substr(type_at)) >> skipped >> type >> skipped >> options;
    mounts.push_back({unescaped(shown), unescaped(place), type == "cgroup2" ? "" : options});
  }
  return mounts;
}

// The folders of its own groups for that controller, each followed by those above it.
std::vector<fs::path> groups_for(const std::string& controller, const fs::path& root,
                                 std::vector<Mount> mounts) {
  std::vector<fs::path> folders;
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string id, controllers, own; std::getline(groups, id, ':') &&
                                         std::getline(groups, controllers, ':') &&
                                         std::getline(groups, own);) {
    if (!controllers.empty() && !names(controllers, controller)) continue;
    // A sandbox may show the usual folder and no such mount.
    mounts.push_back({"/", fs::path("/sys/fs/cgroup") / controllers, controllers});
    for (const Mount& mount : mounts) {
      if (controllers.empty() ? !mount.controllers.empty() : !names(mount.controllers, controller)) continue;
      fs::path below = fs::path(own).lexically_relative(mount.shown);
      if (below.empty() || *below.begin() == "..") continue;
      const fs::path top = root / mount.place.relative_path();
      for (; !below.empty() && below != "."; below = below.parent_path()) folders.push_back(top / below);
      folders.push_back(top);
    }
  }
  return folders;
}

// Nothing for "max", -1 or a file that is missing.
std::optional<std::size_t> number_in(const fs::path& file) {
  long long number = -1;
  return std::ifstream(file) >> number && number >= 0 ? std::optional<std::size_t>(number) : std::nullopt;
}

std::optional<std::size_t> field_in(const fs::path& file, std::string_view name) {
  std::ifstream lines(file);
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with(name)) return std::strtoull(line.c_str() + name.size(), nullptr, 10);
  }
  return std::nullopt;
}

double quota_of(const fs::path& group) {
  double time = 0;
  double period = 0;
  std::ifstream(group / "cpu.max") >> time >> period;
  std::ifstream(group / "cpu.cfs_quota_us") >> time;
  std::ifstream(group / "cpu.cfs_period_us") >> period;
  return time > 0 && period > 0 ? time / period : HUGE_VAL;
}

// The kernel has already cut the affinity to the cpuset.
unsigned allowed_cpus() {
  std::array<cpu_set_t, 8> allowed{};  // a kernel may be built for 8,192
  return sched_getaffinity(0, sizeof allowed, allowed.data()) == 0
             ? CPU_COUNT_S(sizeof allowed, allowed.data())
             : 1;
}

// The kernel lets root pass it.
std::size_t tasks_of_user() {
  rlimit limit{};
  return getuid() != 0 && getrlimit(RLIMIT_NPROC, &limit) == 0 ? limit.rlim_cur : SIZE_MAX;
}

}  // namespace

unsigned ProcessRoom::busy_threads() const {
  return std::max(1U, static_cast<unsigned>(std::ceil(cores)));
}

ProcessRoom measure_room(const fs::path& root) {
  ProcessRoom room{.cpus = allowed_cpus(),
                   .memory_bytes = static_cast<std::size_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE)),
                   .tasks = tasks_of_user(),
                   .own_threads = field_in(root / "proc/self/status", "Threads:").value_or(1)};
  room.cores = room.cpus;
  room.spare_tasks = room.tasks - std::min(room.tasks, room.own_threads);
  const std::vector<Mount> mounts = cgroup_mounts(root);
  for (const fs::path& group : groups_for("cpu", root, mounts))
    room.cores = std::min(room.cores, quota_of(group));
  for (const fs::path& group : groups_for("memory", root, mounts)) {
    // Past memory.high a process is held up for seconds at a time.
    for (const std::optional<std::size_t> limit :
         {number_in(group / "memory.max"), number_in(group / "memory.high"),
          number_in(group / "memory.limit_in_bytes"),
          field_in(group / "memory.stat", "hierarchical_memory_limit ")})
      room.memory_bytes = std::min(room.memory_bytes, limit.value_or(SIZE_MAX));
  }
  for (const fs::path& group : groups_for("pids", root, mounts)) {
    const std::optional<std::size_t> limit = number_in(group / "pids.max");
    if (!limit) continue;
    room.tasks = std::min(room.tasks, *limit);
    const std::size_t taken = number_in(group / "pids.current").value_or(room.own_threads);
    room.spare_tasks = std::min(room.spare_tasks, *limit - std::min(*limit, taken));
  }
  return room;
}

std::optional<Duration> group_cpu_time(const fs::path& root) {
  for (const fs::path& group : groups_for("cpuacct", root, cgroup_mounts(root))) {
    if (const auto nanoseconds = number_in(group / "cpuacct.usage")) return *nanoseconds / 1000 * 1us;
    if (const auto microseconds = field_in(group / "cpu.stat", "usage_usec ")) return *microseconds * 1us;
  }
  return std::nullopt;
}

}  // namespace holdfast::inline transport
