#include <gtest/gtest.h>

#include <algorithm>
#include <iostream>

#include "bottleneck.h"

namespace holdfast {
namespace {

Shares share(const TestBottleneck& setup) {
  Shares shares = BottleneckRun(setup).run();
  std::sort(shares.viewer_mbps.begin(), shares.viewer_mbps.end());
  std::cout << "viewers " << shares.viewer_mbps.front() << " to " << shares.viewer_mbps.back()
            << " Mbit/s, TCP " << shares.tcp_mbps << ", queue " << shares.mean_queue_ms << " ms, overflow "
            << shares.overflow << '\n';
  return shares;
}

TEST(RateController, TakesNoRandomLossForCongestion) {
  const Shares shares = share({.mbps = 20, .round_trip = 120ms, .loss = 0.08, .demand_mbps = 12});
  EXPECT_GT(shares.viewer_mbps.front(), 12 * 0.92 * 0.97);
}

TEST(RateController, UsesAThinLinkWithoutFillingItsQueue) {
  for (const Duration queue : {100ms, 2000ms}) {
    for (const double mbps : {0.5, 1.5}) {
      const Shares shares = share({.mbps = mbps, .queue = queue, .loss = 0.01});
      EXPECT_GT(shares.viewer_mbps.front(), 0.8 * mbps);
      EXPECT_LT(shares.mean_queue_ms, 60);
      EXPECT_LT(shares.overflow, 0.05);
    }
  }
}

TEST(RateController, BacksOffFromAPolicer) {
  const Shares shares = share({.mbps = 1.5, .queue = 10ms});
  EXPECT_GT(shares.viewer_mbps.front(), 1.1);
  EXPECT_LT(shares.overflow, 0.2);
}

TEST(RateController, SharesOneRadioFairlyAmong32) {
  for (const double mbps : {50.0, 60.0}) {
    const Shares shares = share({.mbps = mbps, .round_trip = 15ms, .loss = 0.01, .viewers = 32});
    EXPECT_GT(shares.viewer_mbps.front(), 0.5 * mbps / 32);
    EXPECT_LT(shares.viewer_mbps.back(), 1.5 * mbps / 32);
    EXPECT_LT(shares.overflow, 0.02);
  }
}

TEST(RateController, StarvesNobodyOnARadioAThirdOfTheSizeNeeded) {
  const Shares shares = share({.mbps = 25, .round_trip = 15ms, .loss = 0.01, .viewers = 32});
  EXPECT_GT(shares.viewer_mbps.front(), 0.4 * 25 / 32);
  EXPECT_LT(shares.viewer_mbps.back(), 1.5 * 25 / 32);
}

TEST(RateController, KeepsItsStreamBesideATcpDownloadWhenThereIsRoom) {
  for (const Duration queue : {100ms, 500ms}) {
    const Shares shares = share({.mbps = 10, .queue = queue, .has_tcp = true});
    EXPECT_GT(shares.viewer_mbps.front(), 1.8);
  }
}

// Thirty viewers take 69 Mbit/s.
TEST(RateController, LeavesATcpDownloadWhatTheLectureDoesNotNeed) {
  const Shares shares = share({.mbps = 100, .round_trip = 10ms, .viewers = 30, .has_tcp = true});
  EXPECT_GT(shares.viewer_mbps.front(), 2);
  EXPECT_GT(shares.tcp_mbps, 0.8 * 31);
}

TEST(RateController, TakesNoRandomLossOnAQuietShortLinkForOverflow) {
  for (const double loss : {0.03, 0.08}) {
    const Shares shares = share({.mbps = 50, .round_trip = 5ms, .loss = loss, .demand_mbps = 8});
    EXPECT_GT(shares.viewer_mbps.front(), 8 * (1 - loss) * 0.97);
  }
}

TEST(RateController, NeitherStarvesNorIsStarvedByTcpOnAThinLink) {
  const Shares shares = share({.mbps = 3, .has_tcp = true});
  EXPECT_GT(shares.viewer_mbps.front(), 0.9);
  EXPECT_GT(shares.tcp_mbps, 0.9);
}

// A seat that is taken while the viewer's link has dipped begins at that link's low rate.
TEST(RateController, GoesAtOnceToWhatABurstHasProvenButNoFurtherThanItsNeedWarrants) {
  RateController controller({.floor = 10'000, .usual = 2'500'000, .ceiling = 8'000'000}, 100'000);
  const auto answer = [&](Instant sent_at, Duration queue, std::size_t bytes) {
    controller.add(sent_at + 40ms + queue,
                   {.newest_sent_at = sent_at,
                    .newest_arrived_at = sent_at.time_since_epoch() + 20ms + queue,
                    .round_trip = 40ms + queue,
                    .burst_bytes = bytes,
                    .arrived_bytes = bytes},
                   0);
  };
  answer(Instant{1000ms}, 0ms, 76);
  controller.set_need(200'000);
  EXPECT_EQ(controller.bytes_per_second(), 200'000);
  answer(Instant{1010ms}, 3ms, 6000);
  EXPECT_EQ(controller.bytes_per_second(), 800'000);
  controller.set_need(2'000'000);
  EXPECT_NEAR(controller.bytes_per_second(), 1'500'000, 1);
}

}  // namespace
}  // namespace holdfast
