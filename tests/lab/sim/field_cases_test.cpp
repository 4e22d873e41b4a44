// Faults that users of other systems have met. Each run must hold all twelve checks.
#include <fmt/format.h>

#include "core/base/terms.h"
#include "run.h"

namespace holdfast {
namespace {

TEST(FieldCases, SomeoneJoinsAfterAStillMinute) {
  const SimulatedRun run(small_scenario(R"({"duration_s": 75,
      "stream": {"phases": [{"kind": "steady", "frames": 150}, {"kind": "still", "frames": 9000}]},
      "cohorts": [{"name": "class", "link": "plain", "count": 6, "relays": [0, 3],
                   "joins": [{"from_s": 3, "to_s": 4, "count": 5}, {"from_s": 66, "to_s": 66, "count": 1}]}]})"));
  EXPECT_EQ(run.failures(), "");
  EXPECT_EQ(run.report.all.join_ms.samples, 6);
  EXPECT_EQ(run.events(EventKind::kDemoted).size(), 0);
}

TEST(FieldCases, TheLastChangeBeforeAStillSpellIsLostAndSoIsTheFeedback) {
  const SimulatedRun run(small_scenario(R"({
      "stream": {"phases": [{"kind": "steady", "frames": 300}, {"kind": "flip", "frames": 1}, {"kind": "still", "frames": 9000}]},
      "events": [{"at_s": 10, "kind": "outage", "who": {"cohort": "class", "pick": 10}, "for_s": 0.2, "direction": "both"}]})"));
  EXPECT_EQ(run.failures(), "");
  std::map<ViewerId, TrueTime> first_shown;
  for (const auto& [at, event] : run.events(EventKind::kDisplayed)) {
    if (capture_of(event.frame) >= 301) first_shown.emplace(event.viewer, at);
  }
  EXPECT_EQ(first_shown.size(), 10);
  for (const auto& [viewer, at] : first_shown) {
    EXPECT_GT(at, 10'200ms);
    EXPECT_LT(at, 10'500ms);
  }
}

// The pests take turns, since an event rests each of its targets for 3 s.
SimulatedRun run_with_pests(const std::string& events) {
  return SimulatedRun(small_scenario(R"({"duration_s": 40,
      "links": {"pests": {"covered": false, "rtt_ms": 20, "jitter_ms": {"median": 0, "p99": 0, "max": 0},
          "down": {"mbps": 40, "queue_ms": 100, "loss": {"model": "bernoulli", "pct": 0}},
          "up": {"mbps": 10, "queue_ms": 100, "loss": {"model": "bernoulli", "pct": 0}}}},
      "cohorts": [
        {"name": "class", "link": "plain", "count": 6, "relays": [0, 3], "joins": [{"from_s": 3, "to_s": 4, "count": 6}], "witness": true},
        {"name": "pests", "link": "pests", "count": 8, "relays": [0, 3], "joins": [{"from_s": 3, "to_s": 4, "count": 8}]}],
      "events": [)" + events + "]}"));
}

TEST(FieldCases, EndlessRejoiningAndRecoveringCostOthersLittle) {
  const double calm = *run_with_pests("").report.links.at("plain").bytes_ratio;
  for (const std::string kind : {"reload", "decoder_reset"}) {
    const SimulatedRun run = run_with_pests(R"({"at_s": 7, "kind": ")" + kind + R"(",
        "who": {"cohort": "pests", "pick": 1}, "repeat": {"every_s": 0.45, "until_s": 40}})");
    EXPECT_EQ(run.failures(), "") << kind;
    EXPECT_GT(run.report.key_frames, 8) << kind;
    EXPECT_LT(*run.report.links.at("plain").bytes_ratio, 1.1 * calm) << kind;
  }
}

TEST(FieldCases, NoLossAndNoJoinsMeanOneKeyFrame) {
  const SimulatedRun run(small_scenario(R"({"duration_s": 60,
      "cohorts": [{"name": "class", "link": "plain", "count": 5, "relays": [0, 3], "joins": [{"from_s": 1, "to_s": 1.5, "count": 5}]}]})"));
  EXPECT_EQ(run.failures(), "");
  EXPECT_EQ(run.report.key_frames, 1);
}

TEST(FieldCases, ABackgroundTabLosesItsDecoder) {
  const SimulatedRun run(small_scenario(R"({"duration_s": 30, "events": [
      {"at_s": 8, "kind": "hide", "who": {"cohort": "class", "pick": 3}, "for_s": 10},
      {"at_s": 12, "kind": "decoder_reset", "who": {"cohort": "class", "pick": 3}}]})"));
  EXPECT_EQ(run.failures(), "");
  EXPECT_EQ(run.events(EventKind::kWithdrew).size(), 3);
  EXPECT_EQ(run.events(EventKind::kHeardWithdrawal).size(), 3);
}

// The seconds that it is frozen, and whether its link is lossy.
class FrozenPage : public testing::TestWithParam<std::tuple<int, bool>> {};

constexpr const char* kLossyLink = R"({"rtt_ms": 60, "jitter_ms": {"median": 3, "p99": 20, "max": 40},
    "down": {"mbps": 15, "loss": {"pct": 8}}, "up": {"mbps": 2, "loss": {"pct": 8}}})";

TEST_P(FrozenPage, ResumesAtTheLiveEdge) {
  const auto& [seconds, is_lossy] = GetParam();
  const std::chrono::seconds wakes{10 + seconds};
  const SimulatedRun run(small_scenario(R"({"duration_s": )" + std::to_string(wakes.count() + 10) + R"(,
      "links": {"plain": )" + (is_lossy ? kLossyLink : "{}") +
                                        R"(},
      "cohorts": [{"name": "class", "link": "plain", "count": 2, "relays": [0, 0], "joins": [{"from_s": 3, "to_s": 4, "count": 2}]}],
      "events": [{"at_s": 10, "kind": "stall", "who": {"cohort": "class", "pick": 1}, "for_s": )" +
                                        std::to_string(seconds) + "}]}"));
  EXPECT_EQ(run.failures(), "");
  // A fast-forward would show the pictures that it missed.
  const auto stale = std::ranges::count_if(run.events(EventKind::kDisplayed), [&](const StampedEvent& shown) {
    return shown.at >= wakes &&
           to_seconds(shown.at) - static_cast<double>(raw(shown.event.frame) - 1) / 30 > 1;
  });
  EXPECT_LE(stale, 3);
}

INSTANTIATE_TEST_SUITE_P(Seconds, FrozenPage, testing::Combine(testing::Values(2, 30, 300), testing::Bool()));

TEST(FieldCases, TheReaderIsBlockedWhileABurstArrives) {
  const SimulatedRun run(small_scenario(R"({"duration_s": 15,
      "stream": {"phases": [{"kind": "steady", "frames": 240}, {"kind": "flip", "frames": 3}]},
      "events": [{"at_s": 7.99, "kind": "stall", "who": {"cohort": "class", "pick": 10}, "for_s": [0.2, 1.2]}]})"),
                         1, {.real_quic = true});
  EXPECT_EQ(run.failures(), "");
}

TEST(FieldCases, WebTransportIsSilentAndTheFallbackSticks) {
  const SimulatedRun run(small_scenario(R"({"duration_s": 40, "links": {"plain": {"udp_blocked": true}}})"));
  EXPECT_EQ(run.failures(), "");
  EXPECT_EQ(run.events(EventKind::kWelcomed).size(), 10);
}

TEST(FieldCases, AVpnDropsPacketsAbove1280Bytes) {
  const SimulatedRun run(small_scenario(R"({"duration_s": 15,
      "links": {"plain": {"mtu_bytes": 1280, "down": {"loss": {"pct": 8}}, "up": {"loss": {"pct": 8}}}}})"),
                         1, {.real_quic = true});
  EXPECT_EQ(run.failures(), "");
}

TEST(FieldCases, ANatChangesThePortAndNoKeyIsNeeded) {
  const Scenario scenario = small_scenario(R"({"checks": {"key_free_s": [[9, 20]]},
      "events": [{"at_s": 10, "kind": "rebind", "who": {"cohort": "class", "pick": 10}}]})");
  for (const bool real_quic : {false, true}) {
    const SimulatedRun run(scenario, 1, {.real_quic = real_quic});
    EXPECT_EQ(run.failures(), "");
    EXPECT_LT(*run.report.all.net_gap_ms.max, 500);
  }
}

// A seat takes 10 Mbit/s, which is 1.25 times the cap of 8.
TEST(FieldCases, LoadPassesWhatTheRelaysLinkCarries) {
  for (const auto& [mbps, seats] : {std::pair{69, 6}, {79, 7}, {80, 8}}) {
    const SimulatedRun run(small_scenario(fmt::format(
        R"({{"duration_s": 25, "stream": {{"max_mbps": 8}},
      "sites": [{{"name": "near", "relays": [0, 0], "core_rtt_ms": 1, "core_loss_pct": 0, "max_viewers": 1000, "egress_mbps": {}}}],
      "cohorts": [{{"name": "class", "link": "plain", "count": 60, "relays": [0, 0], "joins": [{{"from_s": 3, "to_s": 15, "count": 60}}]}}],
      "checks": {{"refusals": "required", "min_admitted": [{{"at_s": 20, "count": {}}}]}}}})",
        mbps, seats)));
    EXPECT_EQ(run.failures(), "") << mbps;
    EXPECT_EQ(run.report.all.join_ms.samples, seats) << mbps;
    EXPECT_EQ(run.events(EventKind::kTurnedAway).at(0).event.count, raw(RefusalReason::kEgress));
  }
}

}  // namespace
}  // namespace holdfast
