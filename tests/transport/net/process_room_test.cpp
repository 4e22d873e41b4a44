#include "transport/net/process_room.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <unistd.h>

#include <fstream>
#include <thread>

#include "transport/net/spare_cores.h"

namespace holdfast {
namespace {

class RoomOfAProcess : public testing::Test {
 protected:
  ~RoomOfAProcess() override { std::filesystem::remove_all(root); }

  void write(const std::string& file, const std::string& text) const {
    std::filesystem::create_directories((root / file).parent_path());
    std::ofstream(root / file) << text << '\n';
  }
  [[nodiscard]] ProcessRoom room() const { return measure_room(root); }

  std::filesystem::path root = testing::TempDir() + "holdfast-room-" + std::to_string(getpid());
};

TEST_F(RoomOfAProcess, IsTheTightestOnTheWayToItsOwnGroup) {
  EXPECT_EQ(room().cores, room().cpus);
  write("proc/self/cgroup", "0::/system.slice/relay.service");
  write("sys/fs/cgroup/system.slice/relay.service/cpu.max", "max 100000");
  write("sys/fs/cgroup/system.slice/relay.service/memory.max", "max");
  write("sys/fs/cgroup/system.slice/other.service/cpu.max", "1000 100000");
  EXPECT_EQ(room().cores, room().cpus);
  EXPECT_GT(room().memory_bytes, 100'000'000U);
  write("sys/fs/cgroup/cpu.max", "150000 200000");
  EXPECT_EQ(room().cores, 0.75);
  write("sys/fs/cgroup/system.slice/cpu.max", "50000 100000");
  EXPECT_EQ(room().cores, 0.5);
  EXPECT_EQ(room().busy_threads(), 1U);
  write("sys/fs/cgroup/system.slice/memory.max", "9000");
  EXPECT_EQ(room().memory_bytes, 9000U);
  write("sys/fs/cgroup/system.slice/relay.service/memory.high", "8000");
  EXPECT_EQ(room().memory_bytes, 8000U);
}

TEST_F(RoomOfAProcess, HasSpareWhatNeitherItsOwnCoresNorItsQuotaHaveUsed) {
  cpu_set_t own{};
  ASSERT_EQ(sched_getaffinity(0, sizeof own, &own), 0);
  const auto count = [&](int busy, int idle, int groups_us) {
    std::string lines = "cpu  0 0 0 0";
    for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
      lines += "\ncpu" + std::to_string(cpu) + " 0 " + std::to_string(busy) + " 0 " +
               std::to_string(CPU_ISSET(cpu, &own) != 0 ? idle : 0) + " 0 0 0 0 0 0";
    }
    write("proc/stat", lines + "\nintr 5");
    write("sys/fs/cgroup/cpu.stat", "usage_usec " + std::to_string(groups_us));
  };
  write("proc/self/cgroup", "0::/");
  write("sys/fs/cgroup/cpu.max", "50000 100000");
  SpareCores spare(root);
  count(0, 0, 0);
  EXPECT_EQ(spare.share(Instant{}), 1);
  count(25, 75, 0);
  EXPECT_EQ(spare.share(Instant{1s}), 0.75);
  count(50, 150, 375'000);
  EXPECT_EQ(spare.share(Instant{1100ms}), 0.75);
  EXPECT_EQ(spare.share(Instant{2s}), 0.25);
}

TEST_F(RoomOfAProcess, IsFoundInACgroupOfVersionOne) {
  write("proc/self/cgroup", "4:memory:/relay\n3:cpuset:/other\n2:cpu,cpuacct:/relay\n0::/");
  for (const std::string group : {"sys/fs/cgroup/cpu,cpuacct", "sys/fs/cgroup/cpu,cpuacct/relay"}) {
    write(group + "/cpu.cfs_quota_us", "-1");
    write(group + "/cpu.cfs_period_us", "100000");
  }
  write("sys/fs/cgroup/memory/relay/memory.limit_in_bytes", "9223372036854771712");
  EXPECT_EQ(room().cores, room().cpus);
  EXPECT_LT(room().memory_bytes, std::size_t{1} << 50);
  write("sys/fs/cgroup/cpu,cpuacct/relay/cpu.cfs_quota_us", "25000");
  write("sys/fs/cgroup/cpu,cpuacct/relay/cpuacct.usage", "7000");
  write("sys/fs/cgroup/memory/relay/memory.stat", "cache 0\nhierarchical_memory_limit 4096");
  EXPECT_EQ(room().cores, 0.25);
  EXPECT_EQ(room().memory_bytes, 4096U);
  EXPECT_EQ(group_cpu_time(root), 7us);
}

TEST_F(RoomOfAProcess, IsFoundWhereOnlyItsContainersPartIsMounted) {
  write("proc/self/cgroup", "2:cpuacct,cpu:/machine/a\\x2db/inner");
  write("proc/self/mountinfo",
        "30 20 0:25 /machine/other /elsewhere rw - cgroup cgroup rw,cpuacct,cpu\n"
        "31 20 0:25 /machine/a\\134x2db /my\\040groups rw shared:9 - cgroup cgroup rw,cpuacct,cpu");
  for (const auto& [group, quota] : {std::pair("elsewhere", "1000"), std::pair("my groups/inner", "30000")}) {
    write(std::string(group) + "/cpu.cfs_quota_us", quota);
    write(std::string(group) + "/cpu.cfs_period_us", "100000");
  }
  EXPECT_EQ(room().cores, 0.3);
}

TEST_F(RoomOfAProcess, IsFoundAtTheTopOfACgroupNamespace) {
  write("proc/self/cgroup", "0::/");
  write("proc/self/mountinfo", "30 20 0:25 / /sys/fs/cgroup/unified rw - cgroup2 cgroup2 rw");
  write("sys/fs/cgroup/unified/cpu.max", "20000 100000");
  write("sys/fs/cgroup/unified/cpu.stat", "usage_usec 12\nuser_usec 5");
  EXPECT_EQ(room().cores, 0.2);
  EXPECT_EQ(group_cpu_time(root), 12us);
}

TEST_F(RoomOfAProcess, HasTheTasksThatItsNeighboursLeave) {
  write("proc/self/cgroup", "0::/pod/ingest");
  write("sys/fs/cgroup/pod/ingest/pids.max", "100");
  write("sys/fs/cgroup/pod/ingest/pids.current", "20");
  write("sys/fs/cgroup/pod/pids.max", "300");
  write("sys/fs/cgroup/pod/pids.current", "295");
  EXPECT_EQ(room().tasks, 100U);
  EXPECT_EQ(room().spare_tasks, 5U);
}

TEST_F(RoomOfAProcess, IsNoMoreThanItsAffinityWhateverItsQuota) {
  write("proc/self/cgroup", "0::/");
  write("sys/fs/cgroup/cpu.max", "800000 100000");
  std::thread([this] {
    cpu_set_t one{};
    CPU_SET(sched_getcpu(), &one);
    ASSERT_EQ(sched_setaffinity(0, sizeof one, &one), 0);
    EXPECT_EQ(room().cores, 1);
  }).join();
}

}  // namespace
}  // namespace holdfast
