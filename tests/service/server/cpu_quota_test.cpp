#include "service/relay_server/cpu_quota.h"

#include <gtest/gtest.h>

#include <cmath>
#include <fstream>

#include "lab/trial/scratch_folder.h"

namespace holdfast {
namespace {

TEST(CpuQuota, IsTheTightestOnTheWayToItsOwnGroup) {
  const ScratchFolder root;
  EXPECT_EQ(cpu_quota(root.path()), HUGE_VAL);
  const std::filesystem::path groups = root.path() / "sys/fs/cgroup";
  std::filesystem::create_directories(groups / "system.slice/relay.service");
  std::filesystem::create_directories(root.path() / "proc/self");
  std::ofstream(root.path() / "proc/self/cgroup") << "0::/system.slice/relay.service\n";
  std::ofstream(groups / "system.slice/relay.service/cpu.max") << "max 100000\n";
  EXPECT_EQ(cpu_quota(root.path()), HUGE_VAL);
  std::ofstream(groups / "cpu.max") << "200000 100000\n";
  EXPECT_EQ(cpu_quota(root.path()), 2);
  std::ofstream(groups / "system.slice/cpu.max") << "50000 100000\n";
  EXPECT_EQ(cpu_quota(root.path()), 0.5);
}

TEST(CpuQuota, IsFoundInACgroupOfVersionOne) {
  const ScratchFolder root;
  const std::filesystem::path groups = root.path() / "sys/fs/cgroup/cpu,cpuacct";
  std::filesystem::create_directories(groups / "relay");
  std::filesystem::create_directories(root.path() / "proc/self");
  std::ofstream(root.path() / "proc/self/cgroup") << "4:memory:/relay\n2:cpu,cpuacct:/relay\n0::/\n";
  for (const std::filesystem::path& group : {groups, groups / "relay"}) {
    std::ofstream(group / "cpu.cfs_quota_us") << "-1\n";
    std::ofstream(group / "cpu.cfs_period_us") << "100000\n";
  }
  EXPECT_EQ(cpu_quota(root.path()), HUGE_VAL);
  std::ofstream(groups / "relay/cpu.cfs_quota_us") << "25000\n";
  EXPECT_EQ(cpu_quota(root.path()), 0.25);
}

}  // namespace
}  // namespace holdfast
