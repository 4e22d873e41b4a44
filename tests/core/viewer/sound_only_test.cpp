#include <gtest/gtest.h>

#include "kits/core_kit/mini_fleet.h"

namespace holdfast {
namespace {

class AListener : public testing::Test {
 protected:
  AListener() {
    fleet.run(5s);
    fleet.viewer(listener).set_sound_only(true);
    fleet.run(500ms);
  }

  ViewerStatus status(std::size_t viewer) { return fleet.viewer(viewer).status(fleet.now()); }

  MiniFleet fleet{steady_screen(2000)};
  std::size_t relay = fleet.add_relay();
  std::size_t spare = fleet.add_relay();
  std::size_t listener = fleet.add_viewer(relay);
  std::size_t watcher = fleet.add_viewer(relay);
};

TEST_F(AListener, IsSentNoPieceAndLooksForNoOtherRelay) {
  int pieces = 0;
  fleet.tamper = [&](const Packet& packet) {
    if (packet.hop == Hop::kToViewer && packet.viewer == listener &&
        packet.bytes.front() == wire::Piece::kType)
      ++pieces;
    return true;
  };
  const std::size_t dials = fleet.dials.size();
  for (int second = 0; second < 30; ++second) {
    fleet.run(1s);
    ASSERT_EQ(status(listener).state, ViewerState::kLive);
  }
  EXPECT_EQ(pieces, 0);
  EXPECT_EQ(fleet.dials.size(), dials);
}

TEST_F(AListener, HoldsBackNoCommonFrame) {
  const Instant from = fleet.now();
  fleet.run(4s);
  EXPECT_FALSE(status(listener).member);
  EXPECT_TRUE(status(watcher).member);
  EXPECT_GE(fleet.events(EventKind::kCommonDeclared, from).size(), 10U);
}

TEST_F(AListener, WhoJoinsAsOneCausesNoKey) {
  const auto keys = [&] {
    return std::ranges::count_if(fleet.events(EventKind::kMade),
                                 [](const auto& made) { return is_key(made.event.frame_kind); });
  };
  const auto before = keys();
  const std::size_t joiner = fleet.add_viewer(relay);
  fleet.viewer(joiner).set_sound_only(true);
  fleet.run(15s);
  EXPECT_EQ(status(joiner).state, ViewerState::kLive);
  EXPECT_EQ(status(joiner).frames_verified, 0U);
  EXPECT_EQ(keys(), before);
}

TEST_F(AListener, MovesOnWhenItsRelayIsLost) {
  const RelayId before = status(listener).relay;
  fleet.tamper = [&](const Packet& packet) { return packet.from != relay && packet.to != relay; };
  fleet.run(5s);
  EXPECT_EQ(status(listener).state, ViewerState::kLive);
  EXPECT_NE(status(listener).relay, before);
}

TEST_F(AListener, GetsThePictureBackWithNoFreezeCounted) {
  fleet.run(20s);
  const ViewerStatus before = status(listener);
  fleet.viewer(listener).set_sound_only(false);
  fleet.run(3s);
  EXPECT_GT(status(listener).frames_displayed, before.frames_displayed + 30);
  EXPECT_EQ(status(listener).freezes, before.freezes);
  EXPECT_TRUE(status(listener).member);
}

}  // namespace
}  // namespace holdfast
