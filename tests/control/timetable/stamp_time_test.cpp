#include "control/timetable/stamp_time.h"

#include <gmock/gmock.h>

namespace holdfast {
namespace {

constexpr std::uint64_t kTenMs = 1'800'000'000'000;
constexpr std::uint64_t kWrapMs = 95'443'717;

StampTime stamp(std::uint64_t stamp_s, std::uint64_t sent_s) {
  return {static_cast<std::uint32_t>(stamp_s * 1000 % kWrapMs), kTenMs + (sent_s * 1000)};
}

Duration queue(const StampTime& first, const std::vector<StampTime>& known = {stamp(30, 0)}) {
  return queue_before(first, known);
}

TEST(ANewCall, IsAsLateAsItsStampsHaveFallenBehindAlsoAfterTheyWrap) {
  for (const std::uint64_t age_s : {60, 50'000, 95'430, 1'000'000}) {
    EXPECT_EQ(queue(stamp(30 + age_s, age_s + 14)), 14s);
    EXPECT_EQ(queue(stamp(30 + age_s, age_s + 1)), 0s);
  }
}

TEST(ANewCall, IsOnTimeIfItsSenderHasStartedAnew) {
  EXPECT_EQ(queue(stamp(1, 60)), 0s);
  EXPECT_EQ(queue(stamp(35, 60)), 0s);
  EXPECT_EQ(queue(stamp(45, 3600)), 0s);
  EXPECT_EQ(queue(stamp(5000, 60)), 0s);
  EXPECT_EQ(queue(stamp(90, 74), {StampTime{}}), 0s);
}

TEST(ANewCall, GoesByTheOutputWhoseStampsFitBest) {
  EXPECT_EQ(queue(stamp(130, 140), {stamp(30, 0), stamp(30, 40)}), 0s);
  EXPECT_EQ(queue(stamp(130, 154), {stamp(30, 0), stamp(30, 40)}), 14s);
  EXPECT_EQ(queue(stamp(130, 114), {stamp(30, 0), stamp(30, 40)}), 14s);
}

}  // namespace
}  // namespace holdfast
