#include <gtest/gtest.h>

#include "core/relay/delivery/gate.h"
#include "core/repair/sender.h"
#include "kits/core_kit/frames.h"

namespace holdfast {
namespace {

constexpr double kRate = 20e6 / 8;

// A sender of one key, whose server comes round only so often.
class LateRounds : public testing::Test, PieceSink {
 protected:
  Duration time_to_send(Duration round, std::size_t longest_batch, double key_rate = kRate) {
    Sender sender({.rate = {kRate, kRate, kRate}, .round_trip = 100ms, .longest_batch = longest_batch});
    const Instant start{1s};
    sender.limit_key_rate(start, key_rate);
    sender.start(Gate(ViewerId{1}, recorder_).clear(cut(shared_key(1, kEpoch, Bytes(400'000)))).value());
    most_at_once = 0;
    for (Instant now = start;; now = std::max(now + round, sender.deadline())) {
      pieces_ = 0;
      while (sender.deadline() <= now) sender.send(now, *this);
      most_at_once = std::max(most_at_once, pieces_);
      if (sender.deadline() == kNever) return now - start;
    }
  }

  std::size_t most_at_once = 0;

 private:
  void on_burst(const CutFrame& /*frame*/, std::size_t /*bytes*/, bool /*is_repair*/) override {}
  void send(ByteView /*head*/, ByteView /*body*/) override { ++pieces_; }

  NullRecorder recorder_;
  std::size_t pieces_ = 0;
};

TEST_F(LateRounds, MakeAKeyNeitherSlowerNorFaster) {
  for (const double key_rate : {kRate, kRate / 3}) {
    const double exact = to_seconds(time_to_send({}, kLongBurst, key_rate));
    EXPECT_EQ(most_at_once, kShortBurst);
    for (const Duration round : {5ms, 10ms})
      EXPECT_NEAR(to_seconds(time_to_send(round, kLongBurst, key_rate)), exact, to_seconds(round));
  }
}

TEST_F(LateRounds, SendABrowserNoMoreAtOnceThanItTakes) {
  time_to_send(10ms, kShortBurst);
  EXPECT_EQ(most_at_once, kShortBurst);
}

TEST_F(LateRounds, AreNotForALinkThatHoldsTheRateDown) {
  NullRecorder recorder;
  for (const double rate : {kRate, kRate / 4}) {
    Sender sender({.rate = {1000, kRate, kRate}, .first_rate = rate, .longest_batch = kLongBurst});
    sender.start(Gate(ViewerId{1}, recorder).clear(cut(shared_key(1))).value());
    EXPECT_EQ(sender.is_slowed_by(4ms), rate < kRate);
  }
}

TEST_F(LateRounds, DoNotMakeUpForAStall) {
  time_to_send(50ms, kLongBurst);
  EXPECT_LE(most_at_once, 3 * kShortBurst);
}

}  // namespace
}  // namespace holdfast
