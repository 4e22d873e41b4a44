#include "core/fleet/recent_audience.h"

#include <gtest/gtest.h>

namespace holdfast {
namespace {

class TheRecentAudience : public testing::Test {
 protected:
  std::uint32_t after(Duration span, const Load& fleet) {
    for (const Instant end = now_ + span; now_ < end; now_ += 50ms) audience_.update(now_, fleet);
    return audience_.update(now_, fleet);
  }

 private:
  RecentAudience audience_;
  Instant now_{1000s};
};

TEST_F(TheRecentAudience, RemembersThoseLostWithARelayButNotThoseWhoLeft) {
  after(5s, {.relays = 3, .members = 90});
  EXPECT_EQ(after(5s, {.relays = 3, .members = 60}), 60U);
  EXPECT_EQ(after(30s, {.relays = 2, .members = 40}), 60U);
  EXPECT_EQ(after(15s, {.relays = 2, .members = 40}), 40U);
}

TEST_F(TheRecentAudience, CountsADeadRelaysViewersOnceThoughTheyAreAlsoSummedAtTheirSpares) {
  after(5s, {.relays = 3, .members = 90});
  after(500ms, {.relays = 3, .members = 120});
  EXPECT_EQ(after(2s, {.relays = 2, .members = 90}), 90U);
}

TEST_F(TheRecentAudience, IgnoresASumThatCountsRelaysManyTimes) {
  after(5s, {.relays = 3, .members = 30});
  after(200ms, {.relays = 12, .members = 120});
  after(200ms, {.relays = 21, .members = 210});
  EXPECT_EQ(after(2s, {.relays = 3, .members = 30}), 30U);
}

}  // namespace
}  // namespace holdfast
