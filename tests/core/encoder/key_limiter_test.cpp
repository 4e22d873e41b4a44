#include "core/encoder/leadership/key_limiter.h"

#include <gtest/gtest.h>

namespace holdfast {
namespace {

TEST(KeyLimiter, ANewEncoderWaitsAsIfItsPredecessorHadJustMadeAKey) {
  EXPECT_GT(KeyLimiter(Instant{5s}).opens_at(), Instant{7s});
}

TEST(KeyLimiter, StaysShutFromAKeyUntilTheClockIsRead) {
  KeyLimiter limiter(Instant{});
  limiter.on_clock_read(Instant{60s}, false);
  limiter.on_published();
  EXPECT_EQ(limiter.opens_at(), kNever);
}

TEST(KeyLimiter, CountsFromTheFirstReadingOfTheClockAfterARelayHasTheKey) {
  KeyLimiter limiter(Instant{});
  limiter.on_clock_read(Instant{3s}, false);
  limiter.on_published();
  limiter.on_clock_read(Instant{4s}, true);
  EXPECT_EQ(limiter.opens_at(), kNever);
  limiter.on_clock_read(Instant{9s}, false);
  limiter.on_clock_read(Instant{10s}, false);
  EXPECT_EQ(limiter.opens_at(), Instant{9s} + KeyLimiter::kSpacing);
}

}  // namespace
}  // namespace holdfast
