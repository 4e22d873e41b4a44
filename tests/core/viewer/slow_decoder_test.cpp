#include <gtest/gtest.h>

#include "kits/core_kit/mini_fleet.h"

namespace holdfast {
namespace {

class ASlowDecoder : public testing::Test {
 protected:
  ASlowDecoder() {
    const std::size_t relay = fleet.add_relay();
    fleet.add_relay();
    slow = fleet.add_viewer(relay);
    fast = fleet.add_viewer(relay);
    fleet.run(5s);
  }

  struct Rates {
    double sent = 0;
    double shown = 0;
    Duration worst_delay{};
  };

  Rates watch(std::size_t viewer, int seconds) {
    const auto status = [&] { return fleet.viewer(viewer).status(fleet.now()); };
    const ViewerStatus before = status();
    Rates rates;
    for (int tenth = 0; tenth < 10 * seconds; ++tenth) {
      fleet.run(100ms);
      rates.worst_delay = std::max(rates.worst_delay, status().delay);
    }
    rates.sent = static_cast<double>(status().frames_verified - before.frames_verified) / seconds;
    rates.shown = static_cast<double>(status().frames_displayed - before.frames_displayed) / seconds;
    EXPECT_EQ(status().keys, before.keys);
    EXPECT_TRUE(status().member);
    return rates;
  }

  MiniFleet fleet{steady_screen(2000)};
  std::size_t slow = 0;
  std::size_t fast = 0;
};

TEST_F(ASlowDecoder, IsSentOnlyWhatItCanShowAndStaysLive) {
  for (const auto& [decode_time, fps] : {std::pair{40ms, 25.0}, {55ms, 18.0}, {80ms, 12.5}, {250ms, 2.5}}) {
    fleet.set_decode_time(slow, decode_time);
    fleet.run(30s);
    const Rates rates = watch(slow, 60);
    EXPECT_NEAR(rates.sent, fps, 0.25 * fps) << decode_time.count();
    EXPECT_GT(rates.shown, 0.85 * fps) << decode_time.count();
    EXPECT_LT(rates.worst_delay, 1s) << decode_time.count();
  }
}

TEST_F(ASlowDecoder, ThatCannotKeepUpWithTheSpineStillShowsPicturesAndSkipsAhead) {
  fleet.set_decode_time(slow, 600ms);
  fleet.run(10s);
  const ViewerStatus before = fleet.viewer(slow).status(fleet.now());
  for (int second = 0; second < 60; ++second) {
    fleet.run(1s);
    EXPECT_LT(fleet.viewer(slow).status(fleet.now()).delay, 7s);
  }
  const ViewerStatus after = fleet.viewer(slow).status(fleet.now());
  EXPECT_GT(after.frames_displayed - before.frames_displayed, 60);
  EXPECT_LE(after.keys - before.keys, 6);
}

TEST_F(ASlowDecoder, CostsOthersNothing) {
  fleet.set_decode_time(slow, 250ms);
  const Instant from = fleet.now();
  EXPECT_GT(watch(fast, 30).shown, 29.5);
  EXPECT_TRUE(fleet.viewer(slow).status(fleet.now()).has_spare);
  EXPECT_EQ(fleet.events(EventKind::kAdmitted, from).size(), 0)
      << "it took the fewer frames for a sick relay";
  for (const auto& made : fleet.events(EventKind::kMade, from)) EXPECT_FALSE(is_key(made.event.frame_kind));
}

TEST_F(ASlowDecoder, GetsEveryFrameAgainOnceItIsFast) {
  fleet.set_decode_time(slow, 100ms);
  fleet.run(4s);
  fleet.set_decode_time(slow, {});
  fleet.run(15s);
  EXPECT_GT(watch(slow, 5).shown, 29.5);
}

}  // namespace
}  // namespace holdfast
