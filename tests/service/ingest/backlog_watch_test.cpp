#include "transport/srt/backlog_watch.h"

#include <gtest/gtest.h>

#include "transport/rtmp/ts_writer.h"
#include "transport/srt/copy_name.h"
#include "transport/srt/page_messages.h"

namespace holdfast {
namespace {

constexpr Duration kFrame = 100ms;

class Backlog : public testing::TestWithParam<bool> {
 protected:
  void send(Duration span, bool is_kept = false) {
    for (const Instant end = now + span; now < end; now += kFrame, stamp += kFrame) put(stamp, is_kept);
  }
  void put(Duration its_stamp, bool is_kept = false, bool is_sound = false) {
    const Bytes bytes(300);
    writer.put(now, {.codec = {0x1b}, .is_key = true, .bytes = bytes}, its_stamp);
    const wire::Writer piece = wire::write(PagePiece{.is_sound = is_sound,
                                                     .count = 1,
                                                     .stamp_ms = static_cast<std::uint32_t>(its_stamp / 1ms),
                                                     .bytes = bytes});
    const Bytes packets = writer.take(now);
    watch.put(now, GetParam() ? piece.view() : ByteView(packets), is_kept);
  }
  // As an encoder reads it.
  [[nodiscard]] std::optional<Duration> told() const {
    const CallStart start{.wall_us = 1, .latency = 120ms, .backlog = watch.backlog(now)};
    const CallStart read = start_of_copy(with_start(draw_copy_name({}), start));
    EXPECT_EQ(read.latency, 120ms);
    return read.backlog;
  }

  Instant now{1h};
  Duration stamp = 1min;
  TsWriter writer;
  BacklogWatch watch{GetParam()};
};

INSTANTIATE_TEST_SUITE_P(OfAPage, Backlog, testing::Bool());

TEST_P(Backlog, IsShortForALiveSenderHoweverOldItsCall) {
  EXPECT_EQ(told(), std::nullopt);
  send(5min);
  EXPECT_EQ(told(), kFrame);
}

TEST_P(Backlog, IsAsLongAsAStallWhoseQueueMayYetCome) {
  send(10s);
  now += 20s;
  EXPECT_GE(told(), 20s);
  send(5s);
  EXPECT_GE(told(), 20s);
}

TEST_P(Backlog, CountsWhatWaitsForAnEncoder) {
  send(1s);
  send(3s, /*is_kept=*/true);
  EXPECT_EQ(told(), 3s + kFrame);
}

TEST(APagesBacklog, IsThatOfItsLatePictures) {
  BacklogWatch watch(/*is_page=*/true);
  const Instant now{1h};
  const Bytes bytes(10);
  for (const auto& [is_sound, stamp_ms] : {std::pair(true, 9000U), {false, 1000U}, {true, 9000U}}) {
    const PagePiece piece{.is_sound = is_sound, .count = 1, .stamp_ms = stamp_ms, .bytes = bytes};
    watch.put(now, wire::write(piece).view(), /*is_kept=*/false);
  }
  EXPECT_EQ(watch.backlog(now), 8s);
}

}  // namespace
}  // namespace holdfast
