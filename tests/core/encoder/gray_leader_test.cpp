// A leader that is alive, and delivers less than the standby could.
#include <gtest/gtest.h>

#include "kits/core_kit/mini_fleet.h"

namespace holdfast {
namespace {

class GrayLeader : public testing::Test {
 protected:
  explicit GrayLeader(std::uint32_t change_bytes = 4000) : fleet(steady_screen(change_bytes), 2) {
    for (int count = 0; count < 3; ++count) fleet.add_viewer(fleet.add_relay());
    fleet.run(10s);
    began = fleet.now();
  }

  double fps_over(Duration span) {
    const std::uint64_t before = fleet.viewer(0).status(fleet.now()).frames_displayed;
    fleet.run(span);
    return static_cast<double>(fleet.viewer(0).status(fleet.now()).frames_displayed - before) /
           to_seconds(span);
  }

  // Beacons pass, so nobody takes the sender for dead.
  void lose_most_pieces(const std::function<bool(const Packet&)>& where) {
    fleet.tamper = [where, random = Random(1)](const Packet& packet) mutable {
      const bool is_piece = packet.hop == Hop::kServerToRelay && packet.bytes.size() > 400;
      return !is_piece || !where(packet) || random.below(10) == 0;
    };
  }

  bool leads(std::size_t index) { return fleet.encoder(index).status(fleet.now()).leads; }
  [[nodiscard]] std::size_t takeovers() const { return fleet.events(EventKind::kLed, began).size(); }

  MiniFleet fleet;
  Instant began;
};

class SlowLeader : public GrayLeader, public testing::WithParamInterface<int> {};

TEST_P(SlowLeader, GivesWayWithinThreeSeconds) {
  fleet.slow_encoder(0, GetParam() * 1ms);
  fleet.run(3s);
  EXPECT_GE(fps_over(2s), 28);
  EXPECT_GE(fps_over(70s), 29.5);
  EXPECT_FALSE(leads(0));
  EXPECT_EQ(takeovers(), 1);
  EXPECT_TRUE(fleet.events(EventKind::kKeyAccepted, began).empty());
}

INSTANTIATE_TEST_SUITE_P(ExtraMilliseconds, SlowLeader, testing::Values(30, 60, 200, 500));

TEST_F(GrayLeader, KeepsItsPlaceWhileTheStandbysHostIsFull) {
  fleet.fill_host(1, true);
  fleet.slow_encoder(0, 60ms);
  fleet.run(10s);
  EXPECT_EQ(takeovers(), 0);
  EXPECT_TRUE(fleet.rests(1));
  fleet.fill_host(1, false);
  fleet.run(3s);
  EXPECT_TRUE(leads(1));
  EXPECT_FALSE(fleet.rests(1));
  EXPECT_TRUE(fleet.rests(0));
}

TEST_F(GrayLeader, ThatStopsGivesWayEvenToAFullHost) {
  fleet.fill_host(1, true);
  fleet.pause_encoder(5s);
  EXPECT_GE(fps_over(2s), 29.5) << "the captures that it never sent are coded";
  EXPECT_TRUE(leads(1));
}

TEST_F(GrayLeader, WhoseFramesAreLostGivesWay) {
  lose_most_pieces([](const Packet& packet) { return packet.from == 0; });
  fleet.run(3s);
  EXPECT_GE(fps_over(10s), 28);
  EXPECT_EQ(takeovers(), 1);
}

TEST_F(GrayLeader, AndAStandbyThatIsNoBetterChangePlacesOnlyOnce) {
  fleet.slow_encoder(0, 60ms);
  fleet.slow_encoder(1, 70ms);
  fleet.run(200s);
  EXPECT_EQ(takeovers(), 1);
}

TEST_F(GrayLeader, TakesTheLeadBackFromAStandbyThatIsFarWorse) {
  fleet.slow_encoder(0, 35ms);
  fleet.slow_encoder(1, 200ms);
  fleet.run(55s);
  EXPECT_EQ(takeovers(), 2);
  EXPECT_TRUE(leads(0));
}

TEST_F(GrayLeader, IsForgivenAfterAGoodMinute) {
  fleet.slow_encoder(0, 200ms);
  fleet.run(5s);
  fleet.slow_encoder(0, 0ms);
  fleet.run(65s);
  fleet.slow_encoder(1, 30ms);
  fleet.run(3s);
  EXPECT_GE(fps_over(5s), 28);
  EXPECT_EQ(takeovers(), 2);
}

TEST_F(GrayLeader, IsNotBlamedForOneRelaysLink) {
  lose_most_pieces([](const Packet& packet) { return packet.to == 3; });
  EXPECT_GE(fps_over(30s), 29.5);
  EXPECT_EQ(takeovers(), 0);
}

TEST_F(GrayLeader, IsNotBlamedForOneSlowFrame) {
  for (int count = 0; count < 10; ++count) {
    fleet.slow_encoder(0, 400ms);
    fleet.run(40ms);
    fleet.slow_encoder(0, 0ms);
    fleet.run(2500ms);
  }
  EXPECT_EQ(takeovers(), 0);
}

TEST_F(GrayLeader, WithAStillImageGivesWayToThePresenter) {
  fleet.show_still_image(0, true);
  fleet.run(1s);
  EXPECT_TRUE(leads(1));
  fleet.slow_encoder(1, 60ms);
  fleet.run(10s);
  EXPECT_FALSE(leads(0));
  EXPECT_EQ(takeovers(), 1);
}

class CappedLeader : public GrayLeader {
 protected:
  CappedLeader() : GrayLeader(35'000) {}
};

TEST_F(CappedLeader, IsNotBlamedForTheCapturesThatItSkips) {
  EXPECT_LT(fps_over(20s), 26);
  EXPECT_EQ(fleet.events(EventKind::kLed).size(), 1);
}

}  // namespace
}  // namespace holdfast
