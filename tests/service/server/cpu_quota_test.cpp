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

}  // namespace
}  // namespace holdfast
