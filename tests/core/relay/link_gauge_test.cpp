#include "core/relay/admission/link_gauge.h"

#include <gtest/gtest.h>

#include <utility>

namespace holdfast {
namespace {

class ALinkGauge : public testing::Test {
 protected:
  // Ten times a second, so 25 Mbit/s.
  void hear(int samples, double cpu_busy = 0.3) {
    for (int count = 0; count < samples; ++count) gauge.add(now += 100ms, sample, cpu_busy);
  }

  LinkGauge gauge{1000};
  LinkGauge::Sample sample{
      .upward_queue = 40ms, .viewer_queues = {40ms, 45ms, 38ms, 60ms}, .arrived_bytes = 312'500};
  Instant now;
};

TEST_F(ALinkGauge, MeasuresWhatArrivesThroughAQueueThatAllMeet) {
  hear(4);
  EXPECT_NEAR(gauge.mbps(now).value_or(0), 25, 0.01);
}

TEST_F(ALinkGauge, LetsABurstPass) {
  for (int burst = 0; burst < 10; ++burst) {
    hear(3);
    gauge.add(now += 100ms, {}, 0);
  }
  EXPECT_FALSE(gauge.mbps(now));
}

TEST_F(ALinkGauge, IsNotMovedByTheViewersAlone) {
  sample.upward_queue = 2ms;
  hear(50);
  EXPECT_FALSE(gauge.mbps(now));
}

TEST_F(ALinkGauge, IsNotMovedByThePathToTheParentAndAFewPoorLinks) {
  sample.viewer_queues = {40ms, 45ms, 3ms, 1ms};
  hear(50);
  sample.viewer_queues = {40ms, 45ms};
  hear(50);
  EXPECT_FALSE(gauge.mbps(now));
}

TEST_F(ALinkGauge, DoesNotTakeABusyThreadForAQueue) {
  hear(50, 1);
  EXPECT_FALSE(gauge.mbps(now));
}

TEST_F(ALinkGauge, DoesNotBlameTheLinkWhileItsIdleThreadWaitsForACore) {
  sample = {.upward_queue = 110ms, .viewer_queues = {250ms, 250ms, 250ms, 250ms}, .short_viewers = 4};
  for (int stall = 0; stall < 20; ++stall) {
    gauge.on_late(90ms);
    hear(5, 0.01);
  }
  EXPECT_FALSE(gauge.mbps(now));
}

TEST_F(ALinkGauge, FindsAQueueThatItsLatenessDoesNotExplain) {
  sample.upward_queue = 200ms;
  sample.viewer_queues.assign(4, 200ms);
  for (int stall = 0; stall < 4; ++stall) {
    gauge.on_late(40ms);
    hear(1);
  }
  EXPECT_NEAR(gauge.mbps(now).value_or(0), 25, 0.01);
}

TEST_F(ALinkGauge, FindsAQueueSoonAfterAStall) {
  gauge.on_late(300ms);
  hear(35);
  EXPECT_NEAR(gauge.mbps(now).value_or(0), 25, 0.01);
}

TEST_F(ALinkGauge, HasNothingToSayOfALinkThatIsFullAsTold) {
  gauge = LinkGauge(27);
  hear(50);
  EXPECT_FALSE(gauge.mbps(now));
}

TEST_F(ALinkGauge, HoldsItsFigureForAMinuteAndThenReturnsToWhatItWasTold) {
  hear(4);
  sample = {};
  hear(590);
  EXPECT_NEAR(gauge.mbps(now).value_or(0), 25, 0.01);
  EXPECT_TRUE(gauge.was_full_lately(now));
  hear(160);
  EXPECT_FALSE(gauge.was_full_lately(now));
  EXPECT_NEAR(gauge.mbps(now).value_or(0), 50, 0.1);
  hear(700);
  EXPECT_FALSE(gauge.mbps(now));
}

TEST_F(ALinkGauge, ForgetsAShortageOnceTheSameViewersAreWholeThoughTheScreenIsCalm) {
  sample.upward_queue = {};
  sample.short_viewers = 4;
  hear(40);
  ASSERT_TRUE(gauge.was_full_lately(now));
  sample = {.viewer_queues = {1ms}, .arrived_bytes = 1000};
  hear(20);
  EXPECT_TRUE(gauge.was_full_lately(now)) << "the others have left";
  sample.viewer_queues.resize(4);
  hear(20);
  EXPECT_FALSE(gauge.mbps(now));
}

TEST_F(ALinkGauge, BelievesItsFigureFourTimesAsLongAfterEachTryThatFails) {
  hear(4);
  for (const Duration believed : {1min, 4min, 16min}) {
    EXPECT_NEAR(gauge.mbps(now + believed).value_or(0), 25, 0.01);
    EXPECT_NEAR(gauge.mbps(now + believed + 15s).value_or(0), 50, 0.1);
    gauge.add(now += believed + 15s, {}, 0);
    hear(4);
  }
  EXPECT_FALSE(gauge.was_full_lately(now + 61s)) << "it may fill the seats that it has";
  sample = {.arrived_bytes = 600'000};
  hear(10);
  EXPECT_EQ(gauge.figure(), LinkGauge::Figure{});
}

TEST_F(ALinkGauge, LetsNewcomersTryALinkThatServesEveryoneAgain) {
  hear(4);
  EXPECT_FALSE(gauge.try_one_more(now, 4));
  const LinkGauge::Sample jam = std::exchange(
      sample, {.viewer_queues = {1ms, 1ms, 1ms, 1ms}, .arrived_bytes = 300'000, .whole_viewers = 1});
  hear(30);
  ASSERT_TRUE(gauge.was_full_lately(now));
  EXPECT_TRUE(gauge.try_one_more(now, 4));
  EXPECT_FALSE(gauge.try_one_more(now, 8));
  hear(30);
  EXPECT_TRUE(gauge.try_one_more(now, 8));
  sample = jam;
  hear(1);
  EXPECT_FALSE(gauge.try_one_more(now, 9));
}

TEST_F(ALinkGauge, ForgetsASqueezeThatHasPassedAndIsSlowerToDoSoAgain) {
  const LinkGauge::Sample jam = sample;
  for (const int calm : {10, 40}) {
    sample = jam;
    hear(4);
    sample = {.viewer_queues = {1ms, 1ms, 1ms, 1ms}, .arrived_bytes = 400'000, .whole_viewers = 4};
    hear(calm - 1);
    EXPECT_TRUE(gauge.mbps(now));
    hear(1);
    EXPECT_FALSE(gauge.mbps(now));
  }
}

TEST_F(ALinkGauge, TakesAStillScreenForNoReasonToTry) {
  hear(4);
  sample = {.viewer_queues = {1ms, 1ms}, .arrived_bytes = 1000, .whole_viewers = 1};
  hear(100);
  EXPECT_FALSE(gauge.try_one_more(now, 2));
}

TEST_F(ALinkGauge, PutsAGuessToTheTestEverMoreSeldomAndDropsItForOneWholeNewcomer) {
  sample.upward_queue = {};
  sample.short_viewers = 4;
  hear(40);
  std::size_t viewers = 4;
  for (int second = 0; second < 600; ++second) {
    while (gauge.try_one_more(now, viewers)) ++viewers;
    hear(10);
  }
  EXPECT_EQ(viewers, 16 + 6 * 4);
  sample.viewer_queues.push_back(1ms);
  sample.whole_viewers = 1;
  hear(10);
  EXPECT_FALSE(gauge.mbps(now));
}

TEST_F(ALinkGauge, SumsWhatAllTheLecturesOfAHostHear) {
  const std::array<int, 4> lectures{};
  sample = {.upward_queue = 40ms, .viewer_queues = {40ms}, .arrived_bytes = 312'500};
  for (int round = 0; round < 6; ++round) {
    for (const int& lecture : lectures) gauge.add(now += 25ms, sample, 0.3, &lecture);
  }
  EXPECT_NEAR(gauge.mbps(now).value_or(0), 100, 0.01);
}

TEST(ANewLinkGauge, HasNoDoubtBeforeItsFirstSample) {
  EXPECT_EQ(LinkGauge(1000).mbps(kLongAgo), std::nullopt);
}

}  // namespace
}  // namespace holdfast
