#include <gtest/gtest.h>

#include <utility>

#include "kits/core_kit/mini_fleet.h"

namespace holdfast {
namespace {

// The parameter moves the change of size across a spine step, and across the making of a join key.
class ScreenResize : public testing::TestWithParam<int> {};

TEST_P(ScreenResize, CostsNoMemberItsMembershipAndLetsAJoinerIn) {
  MiniFleet fleet(steady_screen(20'000));
  fleet.add_viewer(fleet.add_relay());
  fleet.add_viewer(fleet.add_relay(1));
  fleet.run(8s);
  const std::size_t joiner = fleet.add_viewer(1);
  fleet.run(GetParam() * 1ms);
  fleet.resize_screen();
  fleet.run(7s);

  for (const auto& [at, event] : fleet.events(EventKind::kDemoted)) EXPECT_EQ(raw(event.viewer), joiner);
  for (std::size_t viewer = 0; viewer <= joiner; ++viewer) {
    const ViewerStatus status = fleet.viewer(viewer).status(fleet.now());
    EXPECT_EQ(status.state, ViewerState::kLive);
    EXPECT_TRUE(status.member);
    EXPECT_EQ(status.checksum_failures, 0U);
  }
  int shared_keys = 0;
  Instant last_key_at = kLongAgo;
  for (const auto& [at, event] : fleet.events(EventKind::kMade)) {
    if (!is_key(event.frame_kind)) continue;
    EXPECT_GE(at - std::exchange(last_key_at, at), 2s);
    if (event.frame_kind == FrameKind::kSharedKey) ++shared_keys;
  }
  EXPECT_EQ(shared_keys, 2);
  EXPECT_LT(fleet.encoder().status(fleet.now()).common_age, 1s);
}

INSTANTIATE_TEST_SUITE_P(MillisecondsAfterAJoin, ScreenResize,
                         testing::Values(0, 30, 100, 200, 400, 700, 2600));

TEST(ScreenResizes, AmidLossCutsAndLostDecodersLeaveEveryViewerALiveMember) {
  constexpr std::size_t kViewers = 4;
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    Random random(seed);
    MiniFleet fleet(steady_screen(3000));
    fleet.add_relay(fleet.add_relay());
    for (std::size_t viewer = 0; viewer < kViewers; ++viewer) fleet.add_viewer(1 + viewer % 2);
    std::uint64_t cut_hops = 0;
    fleet.tamper = [&](const Packet& packet) {
      return (cut_hops >> raw(packet.hop) & 1U) == 0 && random.below(50) != 0;
    };
    for (int step = 0; step < 10; ++step) {
      cut_hops = random.below(3) == 0 ? random.below(16) : 0;
      if (random.below(2) == 0) fleet.resize_screen();
      if (random.below(2) == 0) fleet.viewer(random.below(kViewers)).on_decoder_lost(fleet.now());
      fleet.run(random.below(2000) * 1ms);
    }
    cut_hops = 0;
    fleet.run(9s);
    for (std::size_t viewer = 0; viewer < kViewers; ++viewer) {
      const ViewerStatus status = fleet.viewer(viewer).status(fleet.now());
      EXPECT_TRUE(status.state == ViewerState::kLive && status.member && status.checksum_failures == 0)
          << "seed " << seed;
    }
  }
}

}  // namespace
}  // namespace holdfast
