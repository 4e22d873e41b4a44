#include <gmock/gmock.h>

#include "kits/lab_kit/small_scenario.h"
#include "lab/world/server_link.h"

namespace holdfast {
namespace {

using testing::ElementsAre;

// One millisecond at 10 Mbit/s, the uplink's rate.
constexpr PacketShape kPacket{1250};

std::vector<TrueTime> times(const Arrivals& arrivals) {
  std::vector<TrueTime> all;
  for (const TrueTime at : arrivals) all.emplace_back(std::chrono::round<std::chrono::milliseconds>(at));
  return all;
}

struct OneLink {
  explicit OneLink(const std::string& fields = "")
      : world(small_scenario(R"({"links": {"plain": {)" + fields + "}}}"), 1), link(world, 0) {}

  Arrivals up(TrueTime now, PacketShape packet = kPacket) { return link.up(now, packet, home()); }
  Arrivals down(TrueTime now) { return link.down(now, kPacket, home()); }
  [[nodiscard]] RelayId home() const { return world.viewers()[0].contacts[0]; }

  World world;
  ViewerLink link;
};

constexpr const char* kBursts = R"("up": {"loss": {"model": "gilbert_elliott", "pct": null, "good_pct": 0,
    "bad_pct": 100, "good_mean_ms": 180, "bad_mean_ms": 25, "bad_max_ms": 40}})";

TEST(ViewerLink, ABurstLeavesAtTheRateAndItsTailIsDropped) {
  OneLink one;
  for (int sent = 1; sent <= 100; ++sent) ASSERT_THAT(times(one.up(0s)), ElementsAre(sent * 1ms));
  EXPECT_TRUE(one.up(0s).empty());
  EXPECT_THAT(times(one.up(1ms)), ElementsAre(101ms));
}

TEST(ViewerLink, TheMtuCountsHeadersAndTcpPassesABlock) {
  OneLink small(R"("mtu_bytes": 1280)");
  EXPECT_FALSE(small.up(0s, PacketShape::udp(1232)).empty());
  EXPECT_TRUE(small.up(0s, PacketShape::udp(1233)).empty());
  OneLink blocked(R"("udp_blocked": true)");
  EXPECT_TRUE(blocked.up(0s).empty());
  EXPECT_FALSE(blocked.up(0s, {100, true}).empty());
}

TEST(ViewerLink, LossReorderingAndDuplicatesComeAtTheirRates) {
  OneLink one(R"("up": {"loss": {"pct": 8}}, "duplicate_pct": 5, "reorder": {"pct": 3, "ms": 10})");
  std::array<int, 3> by_copies{};
  int late = 0;
  for (TrueTime now{}; now < 200s; now += 2ms) {
    const auto arrivals = times(one.up(now));
    ++by_copies.at(arrivals.size());
    if (!arrivals.empty() && arrivals[0] == now + 11ms) ++late;
  }
  EXPECT_NEAR(by_copies[0], 8000, 300);
  EXPECT_NEAR(by_copies[2], 4600, 250);
  EXPECT_NEAR(late, 2760, 200);
}

TEST(ViewerLink, BurstsFollowTheClockAndNotThePackets) {
  OneLink busy(kBursts);
  OneLink idle(kBursts);
  int lost = 0;
  for (TrueTime now{}; now < 1000s; now += 2ms) {
    const bool loses = busy.up(now).empty();
    lost += loses ? 1 : 0;
    if (now % 50ms == 0ms) {
      ASSERT_EQ(idle.up(now).empty(), loses);
    }
  }
  const double bad_ms = 25 * (1 - std::exp(-40.0 / 25));
  EXPECT_NEAR(lost / 500'000.0, bad_ms / (180 + bad_ms), 0.005);
}

TEST(ViewerLink, JitterHasItsMedianTailAndCutAndKeepsOrder) {
  const std::string jitter = R"("jitter_ms": {"median": 4, "p99": 35, "max": 70})";
  OneLink sparse(jitter);
  std::vector<double> extra_ms;
  for (TrueTime now{}; now < 5000s; now += 100ms)
    extra_ms.push_back(to_seconds(*sparse.up(now).begin() - now) * 1000 - 1);
  std::ranges::sort(extra_ms);
  EXPECT_NEAR(extra_ms[25'000], 4, 0.1);
  EXPECT_NEAR(extra_ms[49'500], 35, 2);
  EXPECT_NEAR(extra_ms.back(), 70, 0.01);
  OneLink dense(jitter);
  std::vector<TrueTime> arrivals;
  for (TrueTime now{}; now < 20s; now += 2ms) arrivals.push_back(*dense.up(now).begin());
  EXPECT_TRUE(std::ranges::is_sorted(arrivals));
}

TEST(ViewerLink, ABreakDropsOrHolds) {
  OneLink drops(R"("breaks": [{"every_s": 5, "ms": 300, "effect": "drop"}])");
  const TrueTime third = drops.world.viewers()[0].breaks[0].first + 10s;
  EXPECT_TRUE(drops.up(third + 10ms).empty());
  EXPECT_TRUE(drops.down(third + 290ms).empty());
  EXPECT_FALSE(drops.up(third + 300ms).empty());
  OneLink holds(R"("breaks": [{"every_s": 5, "ms": 300, "effect": "hold"}])");
  EXPECT_EQ(*holds.up(third + 10ms).begin(), third + 301ms);
  EXPECT_EQ(*holds.up(third + 20ms).begin(), third + 302ms);
}

TEST(ViewerLink, ABreakHoldsNoMoreThanTheQueue) {
  OneLink one(R"("breaks": [{"every_s": 5, "ms": 900, "effect": "hold"}])");
  const TrueTime start = one.world.viewers()[0].breaks[0].first;
  for (int sent = 1; sent <= 100; ++sent)
    ASSERT_EQ(*one.up(start + sent * 2ms).begin(), start + 900ms + sent * 1ms);
  EXPECT_TRUE(one.up(start + 800ms).empty());
  EXPECT_FALSE(one.up(start + 902ms).empty());
}

TEST(ViewerLink, AFaultCatchesWhatIsAlreadyInTheLink) {
  OneLink one;
  one.link.apply({.kind = Disruption::kOutage, .from = 1s, .until = 2s, .direction = Direction::kOut});
  EXPECT_EQ(one.link.come_out(1s, Direction::kOut, one.home()), std::nullopt);
  EXPECT_EQ(one.link.come_out(1s, Direction::kIn, one.home()), 1s);
  EXPECT_EQ(one.link.come_out(2s, Direction::kOut, one.home()), 2s);
  one.link.apply({.kind = Disruption::kPartition,
                  .from = 3s,
                  .until = 4s,
                  .effect = Effect::kHold,
                  .peers = {.listed = {Party::relay(one.home())}}});
  EXPECT_EQ(one.link.come_out(3s, Direction::kIn, one.home()), 4s);
}

TEST(ViewerLink, EventsActInTheirDirectionAndSpan) {
  OneLink one;
  one.link.apply({.kind = Disruption::kOutage, .from = 1s, .until = 2s, .direction = Direction::kOut});
  EXPECT_TRUE(one.up(1s).empty());
  EXPECT_FALSE(one.down(1s).empty());
  EXPECT_FALSE(one.up(2s).empty());
  one.link.apply({.kind = Disruption::kRate, .from = 3s, .until = 4s, .mbps = 1});
  EXPECT_THAT(times(one.down(3s)), ElementsAre(3010ms));
  EXPECT_THAT(times(one.up(3s)), ElementsAre(3001ms));
  one.link.apply({.kind = Disruption::kBloat, .from = 10s, .until = 20s, .delay = 400ms});
  EXPECT_THAT(times(one.up(11s)), ElementsAre(11201ms));
  EXPECT_THAT(times(one.up(15s)), ElementsAre(15401ms));
  EXPECT_THAT(times(one.up(19500ms)), ElementsAre(19601ms));
  one.link.apply({.kind = Disruption::kReplay, .from = 30s, .until = 31s, .delay = 2s});
  EXPECT_THAT(times(one.up(30s)), ElementsAre(30001ms, 32001ms));
}

TEST(ServerLink, TheEgressCapHasAQueueOf50Ms) {
  const World world(small_scenario(), 1);
  ServerLink link(world, Party::relay(RelayId{0}));
  int passed = 0;
  for (int sent = 0; sent < 20'000; ++sent)
    passed += link.send(0s, kPacket, Party::viewer(0)).empty() ? 0 : 1;
  EXPECT_EQ(passed, 10'000);
}

TEST(ServerLink, PartitionsAndDegradationTouchOnlyTheirPeers) {
  const World world(small_scenario(), 1);
  ServerLink link(world, Party::relay(RelayId{0}));
  link.apply({.kind = Disruption::kPartition,
              .until = 5s,
              .direction = Direction::kOut,
              .effect = Effect::kHold,
              .peers = {.listed = {Party::encoder()}}});
  EXPECT_THAT(times(link.send(1s, kPacket, Party::encoder())), ElementsAre(5s));
  EXPECT_THAT(times(link.send(1s, kPacket, Party::viewer(0))), ElementsAre(1s));
  EXPECT_THAT(times(link.receive(1s, kPacket, Party::encoder())), ElementsAre(1s));
  link.apply({.kind = Disruption::kDegrade, .from = 6s, .until = 7s, .delay = 80ms, .loss = 0.25});
  EXPECT_THAT(times(link.receive(6s, kPacket, Party::viewer(0))), ElementsAre(6s));
  std::vector<TrueTime> arrivals;
  for (int sent = 0; sent < 4000; ++sent)
    std::ranges::copy(link.receive(6s, kPacket, Party::encoder()), std::back_inserter(arrivals));
  EXPECT_NEAR(arrivals.size(), 3000, 100);
  EXPECT_THAT(arrivals, testing::Each(6080ms));
}

}  // namespace
}  // namespace holdfast
