// A relay refuses newcomers before it gives less to those who watch, and only then.
#include <gtest/gtest.h>

#include "core/base/token_bucket.h"
#include "kits/core_kit/mini_fleet.h"
#include "kits/known_kit/known_issue.h"

namespace holdfast {
namespace {

// Twelve viewers take about 25 Mbit/s.
class OverloadedRelay : public testing::Test {
 protected:
  OverloadedRelay() {
    fleet.add_relay();
    for (int count = 0; count < 12; ++count) fleet.add_viewer(1);
    fleet.run(8s);
  }

  double frame_rate() {
    const std::uint64_t before = fleet.viewer(0).status(fleet.now()).frames_displayed;
    fleet.run(5s);
    return static_cast<double>(fleet.viewer(0).status(fleet.now()).frames_displayed - before) / 5;
  }

  MiniFleet fleet{steady_screen(8000)};
};

TEST_F(OverloadedRelay, BehindAPolicerAdmitsNobody) {
  TokenBucket policer(1e6, 5000);
  fleet.tamper = [&](Packet& packet) {
    return packet.from != 1 || packet.hop == Hop::kViewerToRelay ||
           policer.try_spend(fleet.now(), static_cast<double>(packet.bytes.size()));
  };
  fleet.run(5s);
  ASSERT_LT(frame_rate(), 20);
  const std::uint32_t free_seats = fleet.relay(1).status(fleet.now()).own.free_seats;
  const KnownIssue issue("unseen-slow-link", "free_seats");
  EXPECT_EQ(free_seats, 0U);
}

TEST_F(OverloadedRelay, ThatIsShortOfCpuKeepsTheFrameRateOfThoseItHasSeatsFor) {
  fleet.relay(1).set_cpu_budget({.seats = 6, .deepest_level = kDeepestLevel - 2, .busy = 1});
  const double first_viewers_fps = frame_rate();
  const KnownIssue issue("short-of-cpu", "first_viewers_fps");
  EXPECT_GE(first_viewers_fps, 20);
}

}  // namespace
}  // namespace holdfast
