#include "transport/net/event_loop.h"

#include <gtest/gtest.h>

#include <thread>

#include "transport/net/addresses.h"
#include "transport/net/clock.h"
#include "transport/net/udp_socket.h"

namespace holdfast {
namespace {

TEST(EventLoop, SleepsUntilTheDeadline) {
  EventLoop loop;
  const Instant due = monotonic_now() + 20500us;
  int turns = 0;
  loop.run([&](Instant now) {
    ++turns;
    if (now >= due) loop.stop();
    return due;
  });
  EXPECT_LE(turns, 2);
  EXPECT_GT(loop.idle_time(), 0us);
}

TEST(EventLoop, SpacesItsRounds) {
  EventLoop loop;
  loop.set_round_spacing(2ms);
  const Instant start = monotonic_now();
  int turns = 0;
  loop.run([&](Instant now) {
    if (++turns == 12) loop.stop();
    return now;
  });
  EXPECT_GE(monotonic_now() - start, 20ms);
}

TEST(EventLoop, LetsInputThatKeepsComingWait) {
  EventLoop loop;
  loop.set_round_spacing(50ms);
  const Instant start = monotonic_now();
  int turns = 0;
  loop.run([&](Instant /*now*/) {
    ++turns == 12 ? loop.stop() : loop.wake();
    return kNever;
  });
  EXPECT_GE(monotonic_now() - start, 200ms);
}

TEST(EventLoop, LetsNothingWaitWhileItHurries) {
  EventLoop loop;
  loop.set_round_spacing(10s);
  const Instant start = monotonic_now();
  int turns = 0;
  loop.run([&](Instant now) {
    if (++turns == 2) loop.hurry(1min);
    turns == 12 ? loop.stop() : loop.wake();
    return now;
  });
  EXPECT_LT(monotonic_now() - start, 10s);
}

TEST(EventLoop, SpacesItsRoundsAgainAfterAHurry) {
  EventLoop loop;
  loop.set_round_spacing(20ms);
  const Instant start = monotonic_now();
  int turns = 0;
  loop.run([&](Instant now) {
    if (++turns == 2) loop.hurry({});
    if (turns == 9) loop.stop();
    return now;
  });
  EXPECT_GE(monotonic_now() - start, 100ms);
}

TEST(EventLoop, StretchesItsRounds) {
  EventLoop loop;
  loop.set_round_spacing(1ms);
  loop.stretch_rounds(20ms);
  const Instant start = monotonic_now();
  int turns = 0;
  loop.run([&](Instant now) {
    if (++turns == 2) loop.keep_pace({});
    if (turns == 9) loop.stop();
    return now;
  });
  EXPECT_GE(monotonic_now() - start, 100ms);
}

TEST(EventLoop, StretchesNoRoundWhileItKeepsPace) {
  EventLoop loop;
  loop.set_round_spacing(1ms);
  loop.stretch_rounds(10s);
  const Instant start = monotonic_now();
  int turns = 0;
  loop.run([&](Instant /*now*/) {
    if (++turns == 2) loop.keep_pace(1min);
    turns == 12 ? loop.stop() : loop.wake();
    return kNever;
  });
  EXPECT_LT(monotonic_now() - start, 10s);
}

TEST(EventLoop, RunsPostedWorkInOrder) {
  constexpr int kPosts = 20000;
  EventLoop loop;
  int done = 0;
  const std::jthread poster([&] {
    for (int i = 0; i < kPosts; ++i) loop.post([&, i] { EXPECT_EQ(done++, i); });
    loop.post([&] { loop.stop(); });
  });
  loop.run([](Instant) { return kNever; });
  EXPECT_EQ(done, kPosts);
}

TEST(EventLoop, CapsPostedWork) {
  EventLoop loop;
  int accepted = 0;
  for (int i = 0; i < 70000; ++i) accepted += loop.post([] {}) ? 1 : 0;
  EXPECT_EQ(accepted, 65536);
}

TEST(EventLoop, ACallbackMayUnwatchItselfAndOthers) {
  EventLoop loop;
  std::array sockets = {UdpSocket(loopback_address(0)), UdpSocket(loopback_address(0))};
  int calls = 0;
  for (UdpSocket& socket : sockets) {
    socket.send(socket.local_address(), Bytes{1});
    socket.flush();
    loop.watch(socket.descriptor(), [&] {
      for (const UdpSocket& each : sockets) loop.unwatch(each.descriptor());
      ++calls;
      loop.stop();
    });
  }
  loop.run([](Instant) { return kNever; });
  EXPECT_EQ(calls, 1);
}

}  // namespace
}  // namespace holdfast
