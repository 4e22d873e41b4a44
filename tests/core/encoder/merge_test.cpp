// Two encoders have led apart, each with viewers, and the split heals.
#include <gtest/gtest.h>

#include "kits/core_kit/mini_fleet.h"

namespace holdfast {
namespace {

// The leader keeps relays 1 and 2. The standby gets the other three, and so most voters.
class HealedSplit : public testing::Test {
 protected:
  HealedSplit() {
    for (int count = 0; count < 5; ++count) fleet.add_relay();
    fleet.answers = [this](const MiniFleet::Dial& dial) {
      return (dial.relay <= 2) == (homes_.at(dial.viewer) <= 2);
    };
  }

  void split_and_heal(const std::vector<std::size_t>& homes, Duration apart = 6s) {
    homes_ = homes;
    for (const std::size_t relay : homes) fleet.add_viewer(relay);
    fleet.run(8s);
    fleet.tamper = [](const Packet& packet) {
      return packet.hop > Hop::kServerToRelay || (packet.from <= 2) == (packet.to <= 2);
    };
    fleet.run(apart);
    ASSERT_TRUE(status(0).leads && status(1).leads);
    healed_at = fleet.now();
    fleet.tamper = [](const Packet& /*packet*/) { return true; };
  }

  EncoderStatus status(std::size_t index) { return fleet.encoder(index).status(fleet.now()); }

  std::vector<FrameKind> keys_since_the_heal() {
    std::vector<FrameKind> kinds;
    for (const auto& [at, made] : fleet.events(EventKind::kMade, healed_at)) {
      if (is_key(made.frame_kind)) kinds.push_back(made.frame_kind);
    }
    return kinds;
  }

  void expect_all_follow(std::size_t index, bool may_have_frozen = false) {
    EXPECT_FALSE(status(1 - index).leads);
    EXPECT_EQ(status(index).fleet.members, homes_.size());
    for (std::size_t viewer = 0; viewer < homes_.size() && !may_have_frozen; ++viewer)
      EXPECT_EQ(fleet.viewer(viewer).status(fleet.now()).freezes, 0U) << viewer;
  }

  std::vector<RelayId> voters{RelayId{1}, RelayId{2}, RelayId{3}, RelayId{4}, RelayId{5}};
  MiniFleet fleet{steady_screen(4000), {voters, voters}};
  Instant healed_at;

 private:
  std::vector<std::size_t> homes_;
};

TEST_F(HealedSplit, CostsOneSharedKeyAndNoFreeze) {
  split_and_heal({1, 3, 4});
  fleet.run(6s);
  expect_all_follow(1);
  EXPECT_EQ(keys_since_the_heal(), std::vector{FrameKind::kSharedKey});
}

TEST_F(HealedSplit, IsNotMergedByAPictureThatTheOtherSideSawLongAgo) {
  for (const std::size_t index : {0, 1}) fleet.delay_sender(index, 0s);
  split_and_heal({1, 3, 4});
  fleet.delay_sender(1, 3s);
  fleet.run(3s);
  EXPECT_EQ(keys_since_the_heal(), std::vector<FrameKind>{});
  fleet.delay_sender(1, 400ms);
  fleet.run(3s);
  expect_all_follow(1);
  EXPECT_EQ(keys_since_the_heal(), std::vector{FrameKind::kSharedKey});
}

TEST_F(HealedSplit, IsWonByTheSideWithMoreViewersThoughItHadTooFewVoters) {
  split_and_heal({1, 2, 3});
  fleet.run(6s);
  expect_all_follow(0);
  EXPECT_EQ(keys_since_the_heal(), std::vector{FrameKind::kSharedKey});
}

TEST_F(HealedSplit, CostsNoKeyIfOnlyOneSideHasViewers) {
  split_and_heal({1, 2});
  fleet.run(6s);
  expect_all_follow(0);
  EXPECT_TRUE(keys_since_the_heal().empty());
}

TEST_F(HealedSplit, AfterUnderASecondNeedsNoReplayOfTheNewLeadersFrames) {
  split_and_heal({1, 3, 4}, 800ms);
  fleet.run(6s);
  expect_all_follow(1);
  EXPECT_EQ(keys_since_the_heal(), std::vector{FrameKind::kSharedKey});
}

TEST_F(HealedSplit, EndsWithOneLeaderThoughNoKeyForTheMergeCanBeMade) {
  split_and_heal({1, 3, 4});
  fleet.slow_join_keys(5s, 1);
  fleet.run(1s);
  fleet.slow_join_keys({}, 1);
  fleet.run(12s);
  expect_all_follow(1, true);
}

}  // namespace
}  // namespace holdfast
