#include "transport/net/host_limits.h"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <future>

#include "core/base/ids.h"
#include "core/base/time.h"
#include "transport/net/thread_start.h"

namespace holdfast {
namespace {

TEST(HostLimits, StandInTheOrderOfTheirNumbers) {
  for (std::size_t place = 0; place < kHostLimits.size(); ++place)
    EXPECT_EQ(raw(kHostLimits[place].limit), place);
}

TEST(StrainGauge, OneBurstIsNoStrainButOneAtEachPageTurnIs) {
  StrainGauge gauge;
  for (int second = 0; second < 17; ++second) {
    EXPECT_FALSE(gauge.first_strain());
    if (second % 4 == 0) note_reached(HostLimit::kSendQueue, 1000);
    gauge.tick();
  }
  EXPECT_EQ(gauge.first_strain(), HostLimit::kSendQueue);
  for (int second = 0; second < 60; ++second) gauge.tick();
  EXPECT_FALSE(gauge.first_strain());
}

[[noreturn]] void start_past_the_limit() {
  rlimit tasks{};
  getrlimit(RLIMIT_NPROC, &tasks);
  const rlimit none{0, tasks.rlim_max};
  if ((getuid() == 0 && setuid(300'000 + getpid()) != 0) || setrlimit(RLIMIT_NPROC, &none) != 0) _exit(1);
  std::promise<void> ran;
  const std::future<void> has_run = ran.get_future();
  start_detached([&] { ran.set_value(); });
  start_waiting_threads();
  if (times_reached(HostLimit::kThreads) != 2) _exit(2);
  setrlimit(RLIMIT_NPROC, &tasks);
  start_waiting_threads();
  _exit(has_run.wait_for(30s) == std::future_status::ready ? 0 : 3);
}

TEST(ThreadStartDeathTest, WorkThatIsRefusedAThreadWaitsForOne) {
  EXPECT_EXIT(start_past_the_limit(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace holdfast
