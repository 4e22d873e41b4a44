#pragma once

#include <cstddef>
#include <filesystem>
#include <optional>

#include "core/base/time.h"

namespace holdfast::inline transport {

// What this process may use: the least that its machine, its own limits, its cgroup and every group above
// that allow. Inside a container the machine's own figures say nothing. A group above a cgroup namespace
// cannot be seen, but for its memory in version 1. For open files see raise_file_limit().
struct ProcessRoom {
  unsigned cpus = 1;  // on which its threads may run
  double cores = 1;   // their time, which a quota may cut to any fraction
  std::size_t memory_bytes = 0;
  std::size_t tasks = 0;        // threads and processes
  std::size_t spare_tasks = 0;  // at most, since another process of its user may count too
  std::size_t own_threads = 0;

  // How many threads it takes to use all of `cores`.
  [[nodiscard]] unsigned busy_threads() const;
};

// It reads some twenty files under `root`.
ProcessRoom measure_room(const std::filesystem::path& root = "/");

// What its cgroup has used so far, if it is in one that counts.
std::optional<Duration> group_cpu_time(const std::filesystem::path& root = "/");

}  // namespace holdfast::inline transport
