#include <gtest/gtest.h>

#include "kits/core_kit/mini_fleet.h"

namespace holdfast {
namespace {

TEST(ANewSlide, OnAFullLinkGoesFirstToAFarViewerAndIsNoLaterForTheLast) {
  constexpr std::size_t kViewers = 10;
  constexpr double kSlideBytes = 200'000;
  constexpr double kLinkMbps = 105;
  MiniFleet fleet({.key_bytes = 300'000,
                   .floor_bytes = 50,
                   .phases = {{.frames = 300, .change_bytes = 100, .carry = 0},
                              {.frames = 1, .change_bytes = kSlideBytes, .carry = 1}}});
  fleet.tamper = [&](Packet& packet) {
    const bool is_far = packet.hop >= Hop::kViewerToRelay && packet.viewer == kViewers - 1;
    if (is_far) fleet.send(packet, 50ms);
    return !is_far;
  };
  fleet.add_relay(0, {.max_viewers = kViewers, .egress_mbps = kLinkMbps});
  fleet.run(3s);
  for (std::size_t count = 0; count < kViewers; ++count) fleet.add_viewer(1);
  fleet.run(11s);

  const auto admitted = fleet.events(EventKind::kAdmitted);
  ASSERT_EQ(admitted.size(), kViewers);
  const auto slide = std::ranges::max(fleet.events(EventKind::kMade, fleet.now() - 5s), {},
                                      [](const auto& each) { return each.event.bytes; });
  ASSERT_EQ(slide.event.frame_kind, FrameKind::kSpine);
  std::map<ViewerId, Duration> took;
  for (const auto& [at, event] : fleet.events(EventKind::kSent, slide.at)) {
    if (event.frame == slide.event.frame) took[event.viewer] = at - slide.at;
  }
  const Duration for_all = from_seconds(kViewers * kSlideBytes * 8 / (kLinkMbps * 1e6));
  EXPECT_LT(took.at(admitted.back().event.viewer), for_all * 0.85);
  for (const auto& [viewer, time] : took) EXPECT_LT(time, for_all * 6 / 5);
}

}  // namespace
}  // namespace holdfast
