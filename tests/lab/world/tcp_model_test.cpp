#include "lab/world/tcp_model.h"

#include <gmock/gmock.h>

#include "kits/lab_kit/small_scenario.h"

namespace holdfast {
namespace {

// How late each of 4,000 messages is, sent 3 ms apart from the second second on, over a link of 40 ms.
std::vector<Duration> lateness(double loss_pct, const Fault& fault = {}) {
  const std::string loss = R"({"loss": {"pct": )" + std::to_string(loss_pct) + "}}";
  const World world(
      small_scenario(R"({"links": {"plain": {"rtt_ms": 40, "down": )" + loss + R"(, "up": )" + loss + "}}}"),
      1);
  ViewerLink link(world, 0);
  link.apply(fault);
  TcpOverLink tcp(world, 0, world.viewers()[0].contacts[0], link, nullptr);
  std::deque<std::pair<TrueTime, Bytes>> waiting;
  std::vector<Duration> late;
  for (TrueTime now = 1s; now < 60s; now += 1ms) {
    const Bytes message(1100, static_cast<std::uint8_t>(now / 3ms));
    if (now % 3ms == 0ms && now < 13s && tcp.relay_end().send(message)) waiting.emplace_back(now, message);
    tcp.poll(now);
    for (; const auto got = tcp.viewer_end().take_message(); waiting.pop_front()) {
      EXPECT_EQ(*got, waiting.front().second);
      late.push_back(now - waiting.front().first - 20ms);
    }
  }
  EXPECT_TRUE(waiting.empty());
  std::ranges::sort(late);
  return late;
}

TEST(TcpModel, ACleanLinkAddsNothingAfterSlowStart) {
  const auto late = lateness(0);
  ASSERT_EQ(late.size(), 4000);
  EXPECT_LE(late[3900], 2ms);
}

TEST(TcpModel, ALossHoldsUpThoseBehindItForAboutARoundTrip) {
  const auto late = lateness(2);
  ASSERT_EQ(late.size(), 4000);
  EXPECT_GT(late[3400], 10ms);
  EXPECT_GT(late[3960], 40ms);
  EXPECT_LT(late[3960], 200ms);
}

TEST(TcpModel, TheTimeoutBacksOffThroughAnOutage) {
  const auto late = lateness(0, {.kind = Disruption::kOutage, .from = 5s, .until = 6s});
  // Tries after about 0.1, 0.3, 0.8 and 1.8 s.
  EXPECT_GT(late.back(), 1700ms);
  EXPECT_LT(late.back(), 2100ms);
}

}  // namespace
}  // namespace holdfast
