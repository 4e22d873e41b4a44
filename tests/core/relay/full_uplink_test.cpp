// An encoder's link that is thinner than the floors of its senders, and has a deep queue.
#include <gtest/gtest.h>

#include "kits/core_kit/mini_fleet.h"

namespace holdfast {
namespace {

constexpr Duration kQueue = 200ms;
constexpr std::size_t kHeaderBytes = 66;

// Its three relays take 7 Mbit/s.
class EncodersUplink : public testing::Test {
 protected:
  EncodersUplink() {
    for (int count = 0; count < 3; ++count) fleet.add_viewer(fleet.add_relay());
    fleet.run(3s);
    fleet.tamper = [this](Packet& packet) {
      if (packet.hop == Hop::kToEncoder) {
        fleet.send(packet, 1ms + delay_back);
      } else if (packet.hop == Hop::kServerToRelay && packet.from == 0) {
        pass(packet);
      } else {
        return true;
      }
      return false;
    };
    fleet.run(2s);
  }

  void pass(const Packet& packet) {
    free_at = std::max(free_at, fleet.now());
    if (free_at - fleet.now() > kQueue) {
      ++overflows;
      return;
    }
    free_at += from_seconds(static_cast<double>(packet.bytes.size() + kHeaderBytes) * 8 / (mbps * 1e6));
    if (random.unit() >= loss) fleet.send(packet, free_at - fleet.now() + 1ms + delay_out);
  }

  void dip(double from_mbps, Duration span) {
    mbps = 4;
    fleet.run(span);
    ASSERT_GT(overflows, 0);
    mbps = from_mbps;
  }

  // Of the mean viewer.
  double fps_over(Duration span) {
    const Instant from = fleet.now();
    overflows = 0;
    fleet.run(span);
    return static_cast<double>(fleet.events(EventKind::kDisplayed, from).size()) / 3 / to_seconds(span);
  }

  MiniFleet fleet{steady_screen(5850)};
  double mbps = 100;
  double loss = 0;
  Duration delay_out{};
  Duration delay_back{};
  Instant free_at = kLongAgo;
  int overflows = 0;
  Random random{1};
};

TEST_F(EncodersUplink, DrainsSoonAfterAShortDip) {
  dip(10, 2s);
  fleet.run(3s);
  EXPECT_GT(fps_over(3s), 29);
  EXPECT_EQ(overflows, 0);
  EXPECT_LT(free_at - fleet.now(), 30ms);
}

TEST_F(EncodersUplink, KeepsItsSessionsThroughALongDipAndDrainsAfterIt) {
  const Instant began_at = fleet.now();
  dip(8.5, 12s);
  EXPECT_TRUE(fleet.events(EventKind::kSessionGranted, began_at).empty());
  fleet.run(22s);
  EXPECT_GT(fps_over(3s), 29);
  EXPECT_EQ(overflows, 0);
}

TEST_F(EncodersUplink, DrainsAfterADipThatOutlastsItsSessions) {
  const Instant began_at = fleet.now();
  dip(4, 5s);
  loss = 1;
  fleet.run(2s);
  loss = 0;
  dip(8.5, 5s);
  ASSERT_FALSE(fleet.events(EventKind::kSessionGranted, began_at).empty());
  fleet.run(22s);
  EXPECT_GT(fps_over(3s), 29);
  EXPECT_EQ(overflows, 0);
}

TEST_F(EncodersUplink, KeepsItsParityOnALongerRouteWithLoss) {
  loss = 0.2;
  delay_out = delay_back = 100ms;
  fleet.run(2s);
  EXPECT_GT(fps_over(3s), 29);
}

TEST_F(EncodersUplink, TakesUpParityAgainIfOtherTrafficFillsTheQueue) {
  loss = 0.15;
  delay_out = kQueue;
  fleet.run(8s);
  EXPECT_GT(fps_over(20s), 28);
}

}  // namespace
}  // namespace holdfast
