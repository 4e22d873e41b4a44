// A relay's spare parent, and an encoder that goes on from another run's picture.
#include <fmt/format.h>

#include "run.h"

namespace holdfast {
namespace {

constexpr std::string_view kLateJoiners =
    R"("cohorts": [{"name": "class", "link": "plain", "count": 40, "relays": [0, 3],
    "zipf": 0, "joins": [{"from_s": 3, "to_s": 4, "count": 10}, {"from_s": 4, "to_s": 20, "count": 30}]}])";

SimulatedRun run_with(std::string_view fields, std::string_view events) {
  return SimulatedRun(small_scenario(fmt::format(R"({{{}, "events": [{}]}})", fields, events)));
}

SimulatedRun run_masked(std::string_view events) {
  return run_with(R"("encoders": 2, "checks": {"masked": true})", events);
}

std::size_t shared_keys(const SimulatedRun& run) {
  return std::ranges::count(run.events(EventKind::kMade), FrameKind::kSharedKey,
                            [](const StampedEvent& each) { return each.event.frame_kind; });
}

std::size_t keys_confirmed(const SimulatedRun& run) {
  return std::ranges::count_if(run.events(EventKind::kConfirmed),
                               [](const StampedEvent& each) { return is_key(each.event.frame_kind); });
}

double worst_raw_gap_ms(const SimulatedRun& run) {
  return *run.report.all.raw_gap_ms.max;
}

TEST(ASpareRelay, SendsAFarViewerANewSlideInOneFlight) {
  const SimulatedRun run = run_with(
      R"("duration_s": 13, "links": {"plain": {"rtt_ms": 130}}, "stream": {"max_mbps": 3.2, "phases": [
         {"kind": "steady", "frames": 300}, {"kind": "flip", "frames": 1}, {"kind": "still", "frames": 100}]})",
      R"({"at_s": 10.06, "kind": "pause", "who": {"relay_ids": [0]}, "for_s": 3})");
  run.expect_all_checks();
  std::map<ViewerId, TrueTime> admitted_at;
  for (const auto& [at, event] : run.events(EventKind::kAdmitted))
    admitted_at[event.viewer] = std::max(admitted_at[event.viewer], at);
  std::map<ViewerId, std::size_t> first_flight;
  for (const auto& [at, event] : run.events(EventKind::kSent)) {
    const TrueTime since = admitted_at[event.viewer];
    if (since > 10s && at >= since && at < since + 130ms) first_flight[event.viewer] += event.bytes;
  }
  EXPECT_THAT(first_flight, testing::Contains(testing::Pair(testing::_, testing::Gt(72'000))));
}

class LeaderFault : public testing::TestWithParam<const char*> {};

TEST_P(LeaderFault, IsMaskedByTheStandbyWithNoKey) {
  const SimulatedRun run =
      run_masked(fmt::format(R"({{"at_s": 8, "who": {{"role": "encoder"}}, {}}})", GetParam()));
  EXPECT_EQ(run.failures(), "");
  EXPECT_EQ(run.events(EventKind::kLed).size(), 2);
  EXPECT_EQ(keys_confirmed(run), 10);
  EXPECT_LT(worst_raw_gap_ms(run), 250);
}

INSTANTIATE_TEST_SUITE_P(
    Each, LeaderFault,
    testing::Values(
        R"("kind": "kill", "for_s": null)", R"("kind": "kill", "for_s": 2, "state": "wiped")",
        R"("kind": "pause", "for_s": 0.3)", R"("kind": "pause", "for_s": 4)",
        R"("kind": "partition", "for_s": 3, "peer": {"role": "other_servers"}, "direction": "both", "effect": "hold")",
        R"("kind": "partition", "for_s": 3, "peer": {"role": "other_servers"}, "direction": "out", "effect": "drop")",
        R"("kind": "partition", "for_s": 3, "peer": {"role": "other_servers"}, "direction": "in", "effect": "drop")"));

// On real processes time passes between two records, and a hole would be taken for a lapse.
TEST(Standby, RelaysRecordTheirMembersInTheNewSessionBeforeTheyEndTheOld) {
  const SimulatedRun run =
      run_masked(R"({"at_s": 8, "who": {"role": "encoder"}, "kind": "kill", "for_s": null})");
  int moves = 0;
  for (const StoredLog& log : run.records.logs) {
    bool has_left = false;
    EventReader reader(log);
    for (StampedEvent stamped; reader.next(stamped);) {
      if (stamped.at < 8s) continue;
      has_left = has_left || stamped.event.kind == EventKind::kDetached;
      EXPECT_FALSE(has_left && stamped.event.kind == EventKind::kPromoted);
    }
    moves += has_left ? 1 : 0;
  }
  EXPECT_EQ(moves, 4);
}

TEST(Standby, TakesOverAgainAndAgain) {
  const SimulatedRun run = run_masked(R"({"at_s": 6, "kind": "kill", "who": {"role": "encoder"}, "for_s": 1,
      "state": "wiped", "repeat": {"every_s": 3, "until_s": 18.5}})");
  EXPECT_EQ(run.failures(), "");
  EXPECT_EQ(run.events(EventKind::kLed).size(), 6);
  EXPECT_EQ(keys_confirmed(run), 10);
}

class NotTheLeadersFault : public testing::TestWithParam<const char*> {};

TEST_P(NotTheLeadersFault, CausesNoTakeover) {
  const SimulatedRun run = run_with(R"("encoders": 2, "checks": {"refusals": null})",
                                    fmt::format(R"({{"at_s": 8, {}}})", GetParam()));
  EXPECT_EQ(run.failures(), "");
  EXPECT_EQ(run.events(EventKind::kLed).size(), 1);
}

INSTANTIATE_TEST_SUITE_P(
    Each, NotTheLeadersFault,
    testing::Values(
        R"("kind": "partition", "who": {"role": "encoder"}, "for_s": 5, "peer": {"role": "standby"}, "direction": "both", "effect": "drop")",
        R"("kind": "partition", "who": {"role": "standby"}, "for_s": 5, "peer": {"role": "other_servers"}, "direction": "both", "effect": "hold")",
        R"("kind": "partition", "who": {"relay_ids": [0, 1, 2]}, "for_s": 0.4, "peer": {"role": "other_servers"}, "direction": "in", "effect": "drop")",
        R"("kind": "pause", "who": {"role": "standby"}, "for_s": 3)",
        R"("kind": "kill", "who": {"relay_ids": [0, 1, 2]}, "for_s": 2, "state": "wiped")"));

// Each encoder is left with one site, and joiners on both sides ask for keys.
TEST(Fence, KeepsKeysApartWhenBothEncodersLead) {
  const auto cut = [](std::string_view who, std::string_view peer) {
    return fmt::format(
        R"({{"at_s": 7, "kind": "partition", "who": {}, "peer": {}, "for_s": 9, "direction": "both", "effect": "drop"}})",
        who, peer);
  };
  const std::string_view leader = R"({"role": "encoder"})";
  const std::string_view standby = R"({"role": "standby"})";
  const std::string_view most = R"({"relay_ids": [0, 1, 2]})";
  const std::string_view rest = R"({"relay_ids": [3]})";
  const SimulatedRun run = run_with(fmt::format(R"("encoders": 2, "duration_s": 30, {})", kLateJoiners),
                                    fmt::format("{},{},{},{}", cut(leader, standby), cut(leader, rest),
                                                cut(standby, most), cut(most, rest)));
  ASSERT_GE(run.events(EventKind::kLed).size(), 2);
  EXPECT_LT(run.events(EventKind::kLed)[1].at, 11s);
  EXPECT_EQ(run.failures(), "");
  std::set<ViewerId> watching;
  for (const auto& [at, event] : run.events(EventKind::kDisplayed)) {
    if (at > 29s) watching.insert(event.viewer);
  }
  EXPECT_EQ(watching.size(), 40);
}

TEST(Fence, LetsJoinersInWhileMostVotersAreGone) {
  const SimulatedRun run =
      run_with(fmt::format(R"("encoders": 2, "duration_s": 25, {})", kLateJoiners),
               R"({"at_s": 6, "kind": "kill", "who": {"relay_ids": [0, 2]}, "for_s": null})");
  EXPECT_EQ(run.failures(), "");
}

TEST(Fence, LetsJoinersInWhileTheOtherEncoderIsGone) {
  const SimulatedRun run =
      run_with(fmt::format(R"("encoders": 2, "duration_s": 25, {})", kLateJoiners),
               R"({"at_s": 6, "kind": "kill", "who": {"role": "standby"}, "for_s": null})");
  EXPECT_EQ(run.failures(), "");
}

TEST(LoneEncoder, GoesOnAfterARestartWithNoSharedKey) {
  for (const double downtime_s : {0.2, 1.0, 3.0}) {
    const SimulatedRun run = run_with(
        R"("encoders": 1)",
        fmt::format(
            R"({{"at_s": 8, "kind": "kill", "who": {{"role": "encoder"}}, "for_s": {}, "state": "wiped"}})",
            downtime_s));
    EXPECT_EQ(run.failures(), "") << downtime_s;
    EXPECT_EQ(shared_keys(run), 1) << downtime_s;
    EXPECT_LT(worst_raw_gap_ms(run), 1000 * downtime_s + 500);
  }
}

TEST(LoneEncoder, NeedsNoSharedKeyMinutesAfterTheLastKey) {
  const SimulatedRun run =
      run_with(R"("duration_s": 140)",
               R"({"at_s": 130, "kind": "kill", "who": {"role": "encoder"}, "for_s": 1, "state": "wiped"})");
  EXPECT_EQ(run.failures(), "");
  EXPECT_EQ(shared_keys(run), 1);
}

// The standby was ready, so there is no checkpoint.
TEST(LoneEncoder, MakesASharedKeyWhenTheReplayWouldTakeLonger) {
  const SimulatedRun run = run_with(R"("encoders": 2, "duration_s": 140)", R"(
      {"at_s": 130, "kind": "kill", "who": {"role": "standby"}, "for_s": null},
      {"at_s": 130, "kind": "kill", "who": {"role": "encoder"}, "for_s": 1, "state": "wiped"})");
  EXPECT_EQ(run.failures(), "");
  EXPECT_EQ(shared_keys(run), 2);
}

TEST(LoneEncoder, SendsJoinersNoOldKeyWhileANewOneIsOnItsWay) {
  const Scenario scenario =
      load_scenario(HOLDFAST_SOURCE_DIR "/tools/outside_check/scenarios/shaky-podium.json");
  const SimulatedRun run(scenario, scenario.seeds.front());
  run.expect_all_checks();
}

SimulatedRun run_found(const std::string& name) {
  return SimulatedRun(load_scenario(HOLDFAST_SOURCE_DIR "/tests/lab/sim/found/" + name + ".json"));
}

TEST(LoneEncoder, RepeatsNoFrameIdWhenItTakesOneTermTwice) {
  EXPECT_EQ(run_found("one_term_twice").failures(), "");
}

TEST(Fence, MakesAKeyForARelayWhoseOwnWasVoidedByTheWinningTerm) {
  const SimulatedRun run = run_found("key_of_the_losing_term");
  EXPECT_EQ(run.failures(), "");
}

constexpr std::string_view kLateRestarts = R"(
    {"at_s": 130, "kind": "kill", "who": {"role": "standby"}, "for_s": 1, "state": "wiped"},
    {"at_s": 137, "kind": "kill", "who": {"role": "encoder"}, "for_s": null})";

TEST(Standby, ReplaysMinutesOfTheSpineWithNoKey) {
  const SimulatedRun run =
      run_with(R"("encoders": 2, "duration_s": 140, "checks": {"masked": true, "key_free_s": [[10, 140]]})",
               kLateRestarts);
  EXPECT_EQ(run.failures(), "");
  EXPECT_LT(worst_raw_gap_ms(run), 250);
}

constexpr std::string_view kMoreThanACacheHolds =
    R"("encoders": 2, "duration_s": 140, "checks": {"masked": true},
      "stream": {"key_bytes": 400000, "max_mbps": 30, "kinds": {"steady": {"change_bytes": 20000, "carry": 1}}},
      "links": {"plain": {"down": {"mbps": 200}}})";

TEST(Standby, BeginsAtACheckpointWhenNoCacheReachesBackToTheNewestKey) {
  const SimulatedRun run = run_with(kMoreThanACacheHolds, kLateRestarts);
  EXPECT_EQ(run.failures(), "");
  EXPECT_LT(run.events(EventKind::kKeyAccepted).back().at, 10s);
  EXPECT_EQ(keys_confirmed(run), 10);
}

TEST(Standby, AsksForAJoinKeyWhenItCannotReachACheckpointEither) {
  const SimulatedRun run = run_with(kMoreThanACacheHolds, R"(
      {"at_s": 130, "kind": "partition", "who": {"role": "standby"}, "peer": {"relay_ids": [0, 1]}, "for_s": 5,
       "direction": "both", "effect": "drop"},
      {"at_s": 130, "kind": "kill", "who": {"role": "standby"}, "for_s": 1, "state": "wiped"},
      {"at_s": 137, "kind": "kill", "who": {"role": "encoder"}, "for_s": null})");
  EXPECT_EQ(run.failures(), "");
  EXPECT_GT(run.events(EventKind::kKeyAccepted).back().at, 131s);
  EXPECT_EQ(keys_confirmed(run), 10);
}

TEST(SpareParent, FeedsAndCountsARelayThatIsCutFromTheEncoder) {
  const SimulatedRun run = run_with(R"("checks": {"masked": true})", R"({"at_s": 8, "kind": "partition",
      "who": {"relay_ids": [1]}, "peer": {"role": "encoder"}, "for_s": 5, "direction": "both", "effect": "drop"})");
  EXPECT_EQ(run.failures(), "");
  EXPECT_EQ(keys_confirmed(run), 10);
  EXPECT_EQ(run.events(EventKind::kAttached).back().event.relay, kRoot);
  EXPECT_LT(worst_raw_gap_ms(run), 150);
}

// The viewers are at the last relays, which are no hubs.
TEST(SpareParent, HidesAHubsDeathFromTheRelaysBelowIt) {
  const SimulatedRun run = run_with(R"("duration_s": 16, "checks": {"masked": true},
      "sites": [{"name": "all", "relays": [0, 79], "core_rtt_ms": 2, "core_loss_pct": 0, "max_viewers": 40, "egress_mbps": 4000}],
      "cohorts": [{"name": "class", "link": "plain", "count": 60, "relays": [40, 79], "zipf": 0,
                   "joins": [{"from_s": 3, "to_s": 4, "count": 60}]}])",
                                    R"({"at_s": 8, "kind": "kill", "who": {"role": "hub"}, "for_s": null})");
  EXPECT_EQ(run.failures(), "");
  EXPECT_GT(
      std::ranges::count_if(run.events(EventKind::kAttached), [](const auto& each) { return each.at > 8s; }),
      5);
  EXPECT_EQ(keys_confirmed(run), 60);
  EXPECT_LT(worst_raw_gap_ms(run), 150);
}

TEST(LagLimit, KeepsTheHealthyMembersOfADistantCampusCounted) {
  const SimulatedRun run(load_scenario(HOLDFAST_SOURCE_DIR "/scenarios/cases/distant-campus.json"), 1,
                         {.threads = 4});
  run.expect_all_checks();
}

}  // namespace
}  // namespace holdfast
