#pragma once

#include <sched.h>

namespace holdfast::inline core {

// Unlike std::thread::hardware_concurrency(), this obeys taskset and a container's cpuset.
inline unsigned usable_cores() {
  cpu_set_t allowed{};
  return sched_getaffinity(0, sizeof(allowed), &allowed) == 0 ? CPU_COUNT(&allowed) : 1;
}

}  // namespace holdfast::inline core
