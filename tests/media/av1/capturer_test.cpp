#include "media/av1/capturer.h"

#include <gtest/gtest.h>

#include <thread>

#include "transport/net/clock.h"

namespace holdfast {
namespace {

// The records hold a capture's age as an unsigned number.
TEST(Capturer, GivesNoCaptureFromTheFuture) {
  for (const Duration ahead : {Duration{}, Duration{37ms}, Duration{1h}}) {
    Capturer capturer([] {});
    const Instant before = monotonic_now();
    capturer.show(std::make_shared<Picture>(PictureSize{64, 64}), before + ahead);
    for (int taken = 0; taken < 3; std::this_thread::sleep_for(1ms)) {
      ASSERT_FALSE(capturer.take(before - 1us)) << "the caller's clock reading is older than any capture";
      const Instant now = monotonic_now();
      if (const auto next = capturer.take(now)) {
        EXPECT_LE(next->capture.at, now);
        ++taken;
      }
    }
  }
}

}  // namespace
}  // namespace holdfast
