#pragma once

#include <cstdint>
#include <filesystem>

namespace holdfast::inline service {

// In cores: the tightest quota of this process's cgroup and those above it, as a container or systemd's
// CPUQuota sets it. Infinite if there is none.
double cpu_quota(const std::filesystem::path& root = "/");

// The share of a core that it leaves to each of so many threads.
double quota_for_each(std::uint32_t threads);

}  // namespace holdfast::inline service
