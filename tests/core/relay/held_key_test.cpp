#include <gtest/gtest.h>

#include "core/relay/delivery/gate.h"
#include "core/repair/sender.h"
#include "kits/core_kit/frames.h"

namespace holdfast {
namespace {

struct CountingSink final : PieceSink {
  void on_burst(const CutFrame& /*frame*/, std::size_t /*bytes*/, bool /*is_repair*/) override {}
  void send(ByteView /*head*/, ByteView body) override { bytes += body.size(); }

  std::size_t bytes = 0;
};

// The viewer answers once, and then its uplink is down.
TEST(AHeldKey, LeavesNoFasterAsProbes) {
  Instant now{10s};
  Sender sender(
      {.rate = {.floor = 1e5, .usual = 2e6, .ceiling = 1e7}, .round_trip = 20ms, .feedback_delay = 25ms});
  const std::uint64_t sequence = sender.number_message(now);
  now += 20ms;
  sender.on_arrivals(now, {}, {.newest = sequence, .runs = {{.arrived = 1}}});
  ASSERT_TRUE(sender.path().is_measured());

  NullRecorder recorder;
  const Gate gate(ViewerId{1}, recorder);
  sender.start(gate.clear(cut(Frame::seal(header_of(1, FrameKind::kJoinKey), Bytes(100'000)))).value());
  sender.limit_key_rate(now, 10'000, true);
  CountingSink sink;
  for (const Instant end = now + 1s; now < end; now += 1ms) sender.send(now, sink);
  EXPECT_GT(sink.bytes, 10'000U);
  EXPECT_LT(sink.bytes, 21'000U);
}

}  // namespace
}  // namespace holdfast
