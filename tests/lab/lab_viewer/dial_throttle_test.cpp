#include "lab/lab_viewer/dial_throttle.h"

#include <gtest/gtest.h>

namespace holdfast {
namespace {

class Dials : public testing::Test {
 protected:
  ConnectionId ask(Carrier carrier = Carrier::kWebTransport) {
    EXPECT_TRUE(throttle.ask(now, {ConnectionId{++asked}, "relay", carrier}));
    return ConnectionId{asked};
  }

  // How long the next handshake waits.
  Duration wait() {
    const TrueTime from = now;
    while (!throttle.take(now)) now = throttle.due();
    return now - from;
  }

  void give_up(int count, Carrier carrier = Carrier::kWebTransport) {
    for (; count > 0; --count) {
      const ConnectionId id = ask(carrier);
      wait();
      throttle.on_ended(now, id);
    }
  }

  DialThrottle throttle{Random(1)};
  TrueTime now = 1s;
  std::uint64_t asked = 0;
};

TEST_F(Dials, ConnectionsThatOpenedCostNothingHoweverTheyEnd) {
  for (int round = 0; round < 100; ++round, now += 50ms) {
    const ConnectionId id = ask();
    EXPECT_EQ(wait(), 0ms);
    throttle.on_opened(now, id);
    throttle.on_ended(now, id);
  }
}

TEST_F(Dials, AHandshakeUnderWayDelaysTheNext) {
  ask();
  ask();
  EXPECT_EQ(wait(), 0ms);
  EXPECT_NEAR(to_seconds(wait()), 0.010, 0.005);
}

TEST_F(Dials, EachHandshakeGivenUpDoublesTheDelayForFiveMinutes) {
  give_up(8);
  now += 290s;
  const ConnectionId id = ask();
  EXPECT_NEAR(to_seconds(wait()), 1.28, 0.64);
  throttle.on_opened(now, id);
  now += 10s;
  ask();
  EXPECT_EQ(wait(), 0ms);
}

TEST_F(Dials, OneGivenUpInTheLineKeepsItsPlaceAndCounts) {
  give_up(8);
  throttle.on_ended(now, ask());
  ask();
  EXPECT_NEAR(to_seconds(wait()), 3.84, 1.92);
}

TEST_F(Dials, The65thIsRefused) {
  while (asked < 64) ask();
  EXPECT_FALSE(throttle.ask(now, {ConnectionId{65}, "relay", Carrier::kWebTransport}));
}

TEST_F(Dials, WebSocketsHaveTheirOwnMilderCount) {
  give_up(10);
  give_up(1, Carrier::kWebSocket);
  const ConnectionId id = ask(Carrier::kWebSocket);
  EXPECT_EQ(wait(), 0ms);
  throttle.on_ended(now, id);
  give_up(14, Carrier::kWebSocket);
  ask(Carrier::kWebSocket);
  EXPECT_NEAR(to_seconds(wait()), 3, 2);
}

}  // namespace
}  // namespace holdfast
