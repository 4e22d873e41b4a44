#include "service/relay_server/host_figures.h"

#include <gtest/gtest.h>

#include <fstream>

#include "rig.h"

namespace holdfast {
namespace {

class KeptFigures : public testing::Test {
 protected:
  KeptFigures() {
    HostFigures first(loop, now, file, host);
    first.link_gauge()->recall({.mbps = 25, .full_at = now - 1h, .failed_tries = 4});
    first.keep(now, 3);
    EXPECT_TRUE(eventually([&] { return std::filesystem::exists(file); }));
  }

  std::pair<double, double> after_a_restart() {
    const HostFigures figures(loop, now += 1000h, file, host);
    return {figures.slowness(), figures.link_gauge()->mbps(now).value_or(host.egress_mbps)};
  }

  ScratchFolder folder;
  std::filesystem::path file = folder.path() / "state" / "relay.host";
  EventLoop loop;
  Instant now;
  HostFigures::Host host{.threads = 1, .egress_mbps = 1000, .rehearsed_slowness = 1.5};
};

TEST_F(KeptFigures, OutlastARestart) {
  EXPECT_EQ(after_a_restart(), std::pair(3.0, 25.0));
}

TEST_F(KeptFigures, AreDroppedForOtherHardwareOrSettings) {
  host.egress_mbps = 500;
  EXPECT_EQ(after_a_restart(), std::pair(3.0, 500.0));
  host = {.threads = 2, .egress_mbps = 1000, .rehearsed_slowness = 1.5};
  EXPECT_EQ(after_a_restart(), std::pair(1.5, 25.0));
  host = {.threads = 1, .egress_mbps = 1000, .rehearsed_slowness = 5};
  EXPECT_EQ(after_a_restart(), std::pair(5.0, 25.0));
}

TEST_F(KeptFigures, AreMeasuredAgainIfTheFileIsDamaged) {
  for (const char* text :
       {"", "{\"cpu\": {", "[1]", R"({"cpu": {"threads": 1, "rehearsed": 1.5, "slowness": 0}})"}) {
    std::ofstream(file) << text;
    EXPECT_EQ(after_a_restart(), std::pair(1.5, 1000.0)) << text;
  }
}

int first_cpu_seats(const Server& encoder, Texts flags) {
  flags.insert(flags.end(), {"--egress-mbps=1000000", "--log-level=debug"});
  const Server relay = start_relay(encoder, flags);
  EXPECT_TRUE(eventually([&] { return !relay.logged("cpu").empty(); }));
  return relay.logged("cpu").at(0)["seats"];
}

TEST(ANewRelay, CountsNoSeatsForThreadsThatHaveNoCore) {
  const Server encoder = start_encoder();
  cpu_set_t before{};
  cpu_set_t one{};
  sched_getaffinity(0, sizeof(before), &before);
  CPU_SET(sched_getcpu(), &one);
  sched_setaffinity(0, sizeof(one), &one);
  const int seats = 16 * first_cpu_seats(encoder, {"--threads=16"});
  sched_setaffinity(0, sizeof(before), &before);
  EXPECT_LT(seats, 4000) << "sixteen cores seat 9,000 or more";
}

}  // namespace
}  // namespace holdfast
