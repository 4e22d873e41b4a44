#pragma once

#include <filesystem>

namespace holdfast::inline service {

// In cores: the tightest `cpu.max` of this process's cgroup and those above it, as a container or systemd's
// CPUQuota sets it. Infinite if there is none.
double cpu_quota(const std::filesystem::path& root = "/");

}  // namespace holdfast::inline service
