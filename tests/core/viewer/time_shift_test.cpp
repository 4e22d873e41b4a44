#include "core/viewer/playout/time_shift.h"

#include <gtest/gtest.h>

namespace holdfast {
namespace {

class ATimeShift : public testing::Test {
 protected:
  // A spine frame that leaves as it is made.
  void receive(std::size_t kilobytes, double mbps) {
    const Instant from = now;
    for (std::size_t piece = 0; piece < kilobytes; ++piece)
      shift.on_piece(now += from_seconds(8e-3 / mbps), 1000, Carrier::kWebTransport);
    shift.on_step(now, 1000 * kilobytes, now - from);
    now += 400ms;
  }

  Instant now{1000s};
  TimeShift shift;
};

TEST_F(ATimeShift, NeverComesToALinkThatWasOnceNearAndQuick) {
  shift.on_handshake(1800ms, Carrier::kWebTransport);
  shift.on_round_trip(now, 140ms);
  receive(100, 15);
  now += 600s;
  shift.on_round_trip(now, 900ms);
  receive(1000, 0.5);
  EXPECT_EQ(shift.value(), 0s);
}

TEST_F(ATimeShift, EndsWhenAJoinersLongRoundTripProvesToBeAQueue) {
  shift.on_handshake(1200ms, Carrier::kWebTransport);
  shift.on_round_trip(now, 600ms);
  EXPECT_GT(shift.value(), 4s);
  shift.on_round_trip(now + 5s, 40ms);
  EXPECT_EQ(shift.value(), 0s);
}

TEST_F(ATimeShift, EndsWhenAThinLinkProvesQuick) {
  receive(1100, 1);
  EXPECT_GT(shift.value(), 9s);
  receive(100, 15);
  EXPECT_EQ(shift.value(), 0s);
}

TEST_F(ATimeShift, DoesNotComeFromOneSlowAnswerOrOneSlowKey) {
  shift.on_handshake(1300ms, Carrier::kWebTransport);
  shift.on_round_trip(now, 350ms);
  receive(700, 1);
  EXPECT_EQ(shift.value(), 0s);
}

TEST_F(ATimeShift, GrowsAtOnceAndShrinksSlowly) {
  receive(300, 1);
  receive(750, 1);
  EXPECT_GT(shift.value(), 8s);
  for (int step = 0; step < 3000; ++step) {
    const Duration before = shift.value();
    receive(1, 1);
    ASSERT_LT(before - shift.value(), 4ms);
  }
  EXPECT_EQ(shift.value(), 4s);
}

}  // namespace
}  // namespace holdfast
