#include "transport/ts/ts_watch.h"

#include <gtest/gtest.h>

#include "transport/rtmp/ts_writer.h"

namespace holdfast {
namespace {

constexpr Duration kFrame = 100ms;

class WatchedSender : public testing::Test {
 protected:
  // Its stamps advance by `step` for each frame's time. Messages are cut anywhere.
  void send(Duration span, Duration step = kFrame, bool has_sound = true) {
    for (const Instant end = now + span; now < end; now += kFrame, stamp += step) {
      writer.put(now, {.codec = {0x1b}, .is_key = frames++ % key_every == 0, .bytes = Bytes(300, kTsSync)},
                 stamp);
      if (has_sound) writer.put(now, {.codec = {0x0f}, .is_sound = true, .bytes = Bytes(50)}, stamp);
      const Bytes packets = writer.take(now);
      watch.put(now, ByteView(packets).first(packets.size() / 3));
      watch.put(now, ByteView(packets).subspan(packets.size() / 3));
    }
  }

  [[nodiscard]] double late_s() const { return to_seconds(watch.lateness()); }

  Instant now{1h};
  Duration stamp = 1h;
  int frames = 0;
  int key_every = 20;
  TsWriter writer;
  TsWatch watch;
};

TEST_F(WatchedSender, HasAPictureSoundAndItsLongestKeyInterval) {
  send(1s);
  EXPECT_EQ(watch.key_interval(now), std::nullopt);
  send(9s);
  EXPECT_EQ(watch.key_interval(now), 2s);
  key_every = 1000;
  send(10s, kFrame, /*has_sound=*/false);
  EXPECT_EQ(watch.key_interval(now), 12s);
  EXPECT_EQ(watch.picture_at(), now - kFrame);
  EXPECT_EQ(watch.sound_at(), now - 10s - kFrame);
}

TEST_F(WatchedSender, IsLateForAsLongAsItsQueueWhateverItsClockIsSetTo) {
  send(10s);
  send(60s, kFrame / 2);
  for (const Duration leap : {0h, 2h, -1h}) {
    stamp += leap;
    send(10s);
    EXPECT_NEAR(late_s(), 30, 0.2);
  }
  send(31s, 2 * kFrame);
  EXPECT_EQ(late_s(), 0);
}

TEST_F(WatchedSender, TakesAQueueThatItIsToldOfLaterOnlyOnce) {
  watch.presume(5s);
  send(10s, kFrame / 2);
  EXPECT_NEAR(late_s(), 10, 0.2);
  for (const Duration told : {20s, 20s, 8s}) {
    watch.presume(told);
    send(1s);
    EXPECT_NEAR(late_s(), 25, 0.2);
  }
  send(TsWatch::kMemory);
  watch.presume(20s);
  EXPECT_EQ(late_s(), 0);
}

TEST_F(WatchedSender, IsNotLateAfterAWrapOfItsStampsOrAfterHoursOfASlowClock) {
  stamp = Duration{1s} * (std::int64_t{1} << 33) / 90'000 - 5s;
  send(10s);
  EXPECT_NEAR(late_s(), 0, 0.001);
  send(2h, kFrame - kFrame / 1000);
  EXPECT_LT(late_s(), 1);
}

}  // namespace
}  // namespace holdfast
