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

  // At 8 Mbit/s.
  void police(const std::function<bool(const Packet&)>& passes_it) {
    fleet.tamper = [this, passes_it, policer = TokenBucket(1e6, 5000)](Packet& packet) mutable {
      return !passes_it(packet) || policer.try_spend(fleet.now(), static_cast<double>(packet.bytes.size()));
    };
  }

  double frame_rate(std::size_t viewer = 0) {
    const std::uint64_t before = fleet.viewer(viewer).status(fleet.now()).frames_displayed;
    fleet.run(5s);
    return static_cast<double>(fleet.viewer(viewer).status(fleet.now()).frames_displayed - before) / 5;
  }

  MiniFleet fleet{steady_screen(8000)};
};

TEST_F(OverloadedRelay, ThatHasYetToMeasureARushHasNewcomersWaitAndRefusesNone) {
  const Instant began = fleet.now();
  fleet.relay(1).set_cpu_budget({.seats_for_now = 13});
  for (int count = 0; count < 3; ++count) fleet.add_viewer(1);
  fleet.run(750ms);
  EXPECT_EQ(fleet.events(EventKind::kAdmitted, began).size(), 1U);
  fleet.relay(1).set_cpu_budget({.seats_for_now = 15});
  fleet.run(250ms);
  EXPECT_EQ(fleet.events(EventKind::kAdmitted, began).size(), 3U);
  EXPECT_TRUE(fleet.events(EventKind::kRefused, began).empty());
}

TEST_F(OverloadedRelay, BehindAPolicerAdmitsNobody) {
  police([](const Packet& packet) { return packet.from == 1 && packet.hop != Hop::kViewerToRelay; });
  fleet.run(5s);
  ASSERT_LT(frame_rate(), 20);
  const std::uint32_t free_seats = fleet.relay(1).status(fleet.now()).own.free_seats;
  EXPECT_EQ(free_seats, 0U);
}

TEST_F(OverloadedRelay, BehindAPolicerSendsItsViewersToOneWithRoom) {
  fleet.add_relay();
  fleet.run(3s);
  police([](const Packet& packet) { return packet.from == 1 && packet.hop != Hop::kViewerToRelay; });
  fleet.run(8s);
  EXPECT_GE(frame_rate(), 29);
  EXPECT_GE(frame_rate(11), 29);
}

TEST_F(OverloadedRelay, KeepsItsSeatsIfOneViewerIsOutsideThePolicedBuilding) {
  police([](const Packet& packet) { return packet.hop == Hop::kToViewer && packet.viewer != 11; });
  fleet.run(10s);
  ASSERT_LT(frame_rate(), 20);
  EXPECT_EQ(fleet.relay(1).status(fleet.now()).own.free_seats, 88U);
}

TEST_F(OverloadedRelay, KeepsItsSeatsIfThatViewerHasALossyLink) {
  police([](const Packet& packet) { return packet.hop == Hop::kToViewer && packet.viewer != 11; });
  fleet.tamper = [policed = fleet.tamper, count = 0](Packet& packet) mutable {
    return packet.hop == Hop::kToViewer && packet.viewer == 11 ? ++count % 16 != 0 : policed(packet);
  };
  fleet.run(10s);
  EXPECT_EQ(fleet.relay(1).status(fleet.now()).own.free_seats, 88U);
}

TEST_F(OverloadedRelay, DoesNotBlameItsLinkForFramesThatItGotLate) {
  fleet.tamper = [&](Packet& packet) {
    const bool is_piece = packet.hop == Hop::kServerToRelay && packet.bytes.size() > 500;
    if (is_piece) fleet.send(packet, 700ms);
    return !is_piece;
  };
  fleet.run(10s);
  EXPECT_FALSE(fleet.relay(1).status(fleet.now()).slow_link_mbps);
}

TEST_F(OverloadedRelay, DoesNotBlameItsLinkForFramesThatItNeverGot) {
  fleet.tamper = [policer = TokenBucket(150e3, 5000), this](Packet& packet) mutable {
    const bool is_piece = packet.hop == Hop::kServerToRelay && packet.bytes.size() > 500;
    return !is_piece || policer.try_spend(fleet.now(), static_cast<double>(packet.bytes.size()));
  };
  fleet.run(10s);
  ASSERT_LT(frame_rate(), 20);
  EXPECT_FALSE(fleet.relay(1).status(fleet.now()).slow_link_mbps);
}

TEST_F(OverloadedRelay, FindsItsPolicerWhileSomeFramesComeLate) {
  police([](const Packet& packet) { return packet.hop == Hop::kToViewer; });
  fleet.tamper = [this, policed = fleet.tamper](Packet& packet) {
    const Duration stutter = 270ms - (fleet.now() - Instant{}) % 570ms;
    if (packet.hop != Hop::kServerToRelay || stutter <= Duration{}) return policed(packet);
    fleet.send(packet, stutter + MiniFleet::kOneWay);
    return false;
  };
  fleet.run(10s);
  EXPECT_EQ(fleet.relay(1).status(fleet.now()).own.free_seats, 0U);
}

TEST_F(OverloadedRelay, HasItsSeatsBackAsSoonAsThePolicerIsGone) {
  police([](const Packet& packet) { return packet.hop == Hop::kToViewer; });
  fleet.run(10s);
  ASSERT_EQ(fleet.relay(1).status(fleet.now()).own.free_seats, 0U);
  police([](const Packet& /*packet*/) { return false; });
  fleet.run(4s);
  EXPECT_EQ(fleet.relay(1).status(fleet.now()).own.free_seats, 88U);
}

TEST_F(OverloadedRelay, ThatIsShortOfCpuKeepsTheFrameRateOfThoseItHasSeatsFor) {
  fleet.relay(1).set_cpu_budget({.seats = 6, .deepest_level = kDeepestLevel - 2, .busy = 1});
  const double first_viewers_fps = frame_rate();
  EXPECT_NEAR(frame_rate(11), 15, 1);
  EXPECT_GE(first_viewers_fps, 14);
  const KnownIssue issue("short-of-cpu", "first_viewers_fps");
  EXPECT_GE(first_viewers_fps, 29);
}

}  // namespace
}  // namespace holdfast
