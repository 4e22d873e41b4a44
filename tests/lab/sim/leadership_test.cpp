// Splits, heals, and fleets that have forgotten who led.
#include "core/base/run.h"
#include "kits/known_kit/known_issue.h"
#include "run.h"

namespace holdfast {
namespace {

SimulatedRun run_case(const std::string& name, std::uint64_t seed = 1) {
  return SimulatedRun(load_scenario(HOLDFAST_SOURCE_DIR "/scenarios/cases/" + name + ".json"), seed);
}

std::size_t live_after(const SimulatedRun& run, TrueTime from) {
  std::set<ViewerId> live;
  for (const auto& [at, event] : run.events(EventKind::kDisplayed)) {
    if (at > from) live.insert(event.viewer);
  }
  return live.size();
}

SimulatedRun run_played(const std::string& name) {
  const Scenario scenario = load_scenario(HOLDFAST_SOURCE_DIR "/tests/lab/played/open/" + name + ".json");
  return SimulatedRun(scenario, scenario.seeds.front());
}

std::size_t join_keys_after(const SimulatedRun& run, TrueTime from) {
  return static_cast<std::size_t>(std::ranges::count_if(run.events(EventKind::kMade), [&](const auto& each) {
    return each.at > from && each.event.frame_kind == FrameKind::kJoinKey;
  }));
}

TEST(Leadership, ALeaderThatWasAwayGoesOnFromItsLostSuccessorsPicture) {
  EXPECT_EQ(join_keys_after(run_played("stale-leader"), 10s), 0);
}

TEST(Leadership, AndNeedsNoMajorityToLeadAgain) {
  const SimulatedRun run(
      load_scenario(HOLDFAST_SOURCE_DIR "/tests/lab/sim/found/free_seats_are_owed_to_others.json"), 8601241);
  const std::vector<StampedEvent> step_downs = run.events(EventKind::kSteppedDown);
  ASSERT_FALSE(step_downs.empty());
  EXPECT_LT(run.events(EventKind::kLed).back().at - step_downs.back().at, 500ms);
}

TEST(Leadership, HalfOfTheRelaysElectNobodyWhileTheLeaderFeedsThem) {
  EXPECT_EQ(run_played("heal").events(EventKind::kLed).size(), 1);
}

// The far relay has no viewers, and its goodbye comes last. The class still shows the old leader's frames.
TEST(Leadership, ADeposedLeaderDeclaresNothingByTheRelaysThatAreLeft) {
  const SimulatedRun run(small_scenario(R"({"encoders": 2, "duration_s": 12, "stream": {"playout_ms": 500},
      "sites": [{"name": "near", "relays": [0, 2], "core_rtt_ms": 2, "core_loss_pct": 0, "max_viewers": 20, "egress_mbps": 1000},
                {"name": "far", "relays": [3, 3], "core_rtt_ms": 80, "core_loss_pct": 0, "max_viewers": 20, "egress_mbps": 1000}],
      "cohorts": [{"name": "class", "link": "plain", "count": 6, "relays": [0, 2],
                   "joins": [{"from_s": 1, "to_s": 3, "count": 6}]}],
      "events": [{"at_s": 10, "kind": "pause", "who": {"role": "encoder"}, "for_s": 0.15}]})"));
  run.expect_all_checks();
  ASSERT_EQ(run.events(EventKind::kSteppedDown).size(), 1);
  for (const auto& [at, declared] : run.events(EventKind::kCommonDeclared)) {
    if (at < 5s) continue;
    EXPECT_GE(declared.count, 3) << "relays cited at " << to_seconds(at);
  }
}

TEST(Leadership, SendsNoKeyThatANewTermMakesUseless) {
  const SimulatedRun run = run_played("wasted-key");
  EXPECT_EQ(join_keys_after(run, 26s), 1);
  EXPECT_EQ(run.report.violations(Check::kReturn), 0) << run.failures();
}

TEST(Leadership, ALoneEncoderNeedsNoMajority) {
  EXPECT_LT(run_played("lone-vote").events(EventKind::kLed).back().at, 14600ms);
}

TEST(Leadership, NorDoesALeaderThatRestartsAsTheStandbysSiteIsLost) {
  const KnownIssue issue("long-gap", "raw_gap_ms");
  const SimulatedRun run(small_scenario(R"({"encoders": 2, "duration_s": 16, "events": [
      {"at_s": 10, "kind": "kill", "who": {"role": "standby"}, "for_s": null},
      {"at_s": 10, "kind": "kill", "who": {"relay_ids": [2, 3]}, "for_s": null},
      {"at_s": 10, "kind": "kill", "who": {"role": "encoder"}, "for_s": 0.4}]})"));
  EXPECT_EQ(live_after(run, 15s), 10);
  EXPECT_LT(*run.report.all.raw_gap_ms.max, 1200);
}

// Both begin to lead as the split begins, and only the first can get the votes for a key.
TEST(Leadership, IsNotYieldedToAnEncoderThatReachesOnlyOneRelay) {
  const SimulatedRun run(small_scenario(R"({"encoders": 2, "duration_s": 26, "stream": {"playout_ms": 300},
    "sites": [
      {"name": "near", "relays": [0, 1], "core_rtt_ms": 1, "core_loss_pct": 0, "max_viewers": 40, "egress_mbps": 2000},
      {"name": "away", "relays": [2, 3], "core_rtt_ms": 11, "core_loss_pct": 0, "max_viewers": 40, "egress_mbps": 2000}],
    "events": [
      {"at_s": 8.354, "for_s": 10.325, "kind": "partition", "effect": "drop", "who": {"role": "encoder"}, "peer": {"role": "other_servers"}},
      {"at_s": 18.626, "kind": "kill", "who": {"role": "standby"}, "for_s": 0.346},
      {"at_s": 19.3, "for_s": 7, "kind": "partition", "effect": "drop", "who": {"role": "standby"}, "peer": {"relay_ids": [0, 1, 2]}},
      {"at_s": 19.3, "for_s": 7, "kind": "partition", "effect": "drop", "who": {"role": "encoder"}, "peer": {"role": "standby"}}]})"));
  EXPECT_EQ(live_after(run, 25s), 10);
}

TEST(Leadership, ALeaderThatRestartsLeavesItsRelaysToAStandbyThatOneOfThemReaches) {
  const SimulatedRun run(small_scenario(R"({"encoders": 2, "duration_s": 16, "events": [
      {"at_s": 9, "for_s": 7, "kind": "partition", "effect": "drop", "who": {"role": "standby"}, "peer": {"relay_ids": [0]}},
      {"at_s": 10, "kind": "kill", "who": {"role": "encoder"}, "for_s": 0.4}]})"));
  EXPECT_EQ(run.events(EventKind::kLed).size(), 2);
}

TEST(Leadership, AFirstKeyIsReadyWhenVotersThatStartedLaterAreFree) {
  for (int later_ms = 500; later_ms <= 1300; later_ms += 100) {
    const SimulatedRun run(small_scenario(R"({"encoders": 2, "duration_s": 14, "events": [
        {"at_s": 7, "kind": "kill", "who": {"role": "standby"}, "for_s": null},
        {"at_s": 7, "kind": "kill", "who": {"role": "encoder"}, "for_s": 1},
        {"at_s": 7, "kind": "kill", "who": {"relay_ids": [0, 1, 2, 3]}, "for_s": )" +
                                          std::to_string(1 + (later_ms / 1000.0)) + "}]}"));
    const std::vector<StampedEvent> made = run.events(EventKind::kMade);
    const auto key = std::ranges::upper_bound(made, TrueTime{8s}, {}, &StampedEvent::at);
    ASSERT_NE(key, made.end());
    EXPECT_LT(key->at, 8s + (later_ms * 1ms) + 2360ms + 30ms) << later_ms;
  }
}

TEST(Leadership, StaysWhereItIsWhenEveryLinkIsEquallyBad) {
  EXPECT_LE(run_played("equally-bad-links").events(EventKind::kLed).size(), 2);
}

TEST(Leadership, OfTwoStandbysThatAreElectedTogetherOnlyOneLeads) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    const SimulatedRun run(small_scenario(R"({"encoders": 2, "duration_s": 12, "events": [
        {"at_s": 7, "kind": "kill", "who": {"role": "encoder"}, "for_s": 1.5},
        {"at_s": 7, "kind": "kill", "who": {"relay_ids": [0, 1, 2]}, "for_s": 1.5}]})"),
                           seed);
    EXPECT_EQ(run.events(EventKind::kLed).size(), 2) << seed;
  }
}

TEST(Leadership, NorWhenTheFirstIsReadyJustAsTheSecondHasWaitedForIt) {
  const Scenario scenario = load_scenario(HOLDFAST_SOURCE_DIR "/tests/lab/sim/elected_together.json");
  const std::vector<StampedEvent> leads =
      SimulatedRun(scenario, scenario.seeds.front()).events(EventKind::kLed);
  EXPECT_EQ(std::ranges::count_if(leads, [](const auto& each) { return each.at > 10s && each.at < 12400ms; }),
            1);
}

TEST(Leadership, ASessionThatARelayHasLeftDoesNotVote) {
  for (int later_ms = 100; later_ms <= 220; later_ms += 20) {
    const SimulatedRun run(small_scenario(R"({"encoders": 2, "duration_s": 11, "events": [
        {"at_s": 7, "kind": "kill", "who": {"role": "standby"}, "for_s": 1},
        {"at_s": 7, "kind": "kill", "who": {"role": "encoder"}, "for_s": 1.)" +
                                          std::to_string(later_ms) + "}]}"));
    EXPECT_EQ(run.events(EventKind::kLed).size(), 2) << later_ms;
  }
}

TEST(Leadership, ViewersOfATermThatEveryServerHasForgottenAreLiveAgain) {
  const SimulatedRun run = run_case("lost-term");
  EXPECT_EQ(run.failures(), "");
  EXPECT_EQ(live_after(run, 119s), 20);
}

TEST(Leadership, ARestartedEncoderGoesOnWithTheEpochThatWasHeardLast) {
  const SimulatedRun run = run_case("old-epoch-returns");
  EXPECT_EQ(run.failures(), "");
  const std::vector<StampedEvent> leads = run.events(EventKind::kLed);
  ASSERT_EQ(leads.size(), 3);
  EXPECT_EQ(leads[2].event.epoch, leads[1].event.epoch);
}

TEST(Leadership, TakesNoTermFromAReportOfAnotherEpoch) {
  const SimulatedRun run(
      load_scenario(HOLDFAST_SOURCE_DIR "/tests/lab/sim/found/term_of_another_epoch.json"));
  EXPECT_EQ(run.failures(), "");
  std::map<Epoch, TrueTime> began;
  for (const auto& [at, event] : run.events(EventKind::kLed))
    EXPECT_LT(start_of(term_of(event.frame)), at - began.try_emplace(event.epoch, at).first->second + 1200ms);
}

TEST(Leadership, OneLeaderReachesBothSitesThroughTheRelayThatJoinsThem) {
  const SimulatedRun run = run_case("bridge-flap");
  EXPECT_EQ(run.failures(), "");
  EXPECT_EQ(run.events(EventKind::kLed).size(), 1);
  EXPECT_LT(*run.report.all.raw_gap_ms.max, 500);
}

TEST(Leadership, TheSideWithTheAudienceWinsAHeal) {
  const SimulatedRun run = run_case("empty-site-wins");
  EXPECT_EQ(run.failures(), "");
  EXPECT_EQ(run.events(EventKind::kLed).back().event.count, 0);
  EXPECT_EQ(run.events(EventKind::kSteppedDown).back().event.count, 1);
}

TEST(Leadership, JoinersAreToldWhyWhenMostVotersAreLostWithTheLeader) {
  const SimulatedRun run = run_case("first-site-is-lost");
  EXPECT_EQ(run.failures(), "");
  EXPECT_EQ(live_after(run, 119s), 20);
  EXPECT_EQ(run.report.viewers.refused, 10);
  for (const auto& [at, event] : run.events(EventKind::kRefused))
    EXPECT_EQ(event.count, raw(RefusalReason::kNoKey));
}

TEST(Leadership, MakesKeysWithVotersThatAreFarAway) {
  const SimulatedRun run(small_scenario(R"({"encoders": 2, "duration_s": 25, "encoder_link": {"rtt_ms": 230},
      "cohorts": [{"name": "class", "link": "plain", "count": 10, "relays": [0, 3], "zipf": 0, "joins": [{"from_s": 12, "to_s": 13, "count": 10}]}]})"));
  EXPECT_EQ(run.failures(), "");
  EXPECT_EQ(live_after(run, 24s), 10);
}

TEST(Leadership, MakesKeysWithVotersOnTheOtherSideOfTheWorld) {
  const SimulatedRun run(small_scenario(R"({"encoders": 2, "encoder_link": {"rtt_ms": 350}})"));
  EXPECT_EQ(live_after(run, 19s), 10);
}

// The standby cannot know that the pause will end, nor when.
TEST(Leadership, KeepsKeysApartFromTheEndOfAPauseThatBeganWithAKeyOnItsWay) {
  const KnownIssue issue("key-at-the-end-of-a-pause", "key_frames.spacing");
  const SimulatedRun run(small_scenario(R"({"encoders": 2, "duration_s": 45, "encoder_link": {"rtt_ms": 100},
      "stream": {"key_bytes": 1000}, "checks": {"refusals": null},
      "cohorts": [{"name": "class", "link": "plain", "count": 2, "relays": [0, 3], "zipf": 0,
                   "joins": [{"from_s": 25, "to_s": 25, "count": 1}, {"from_s": 31, "to_s": 31, "count": 1}]}],
      "events": [{"at_s": 25, "after_key_ms": 20, "kind": "pause", "who": {"role": "encoder"}, "for_s": 7}]})"));
  EXPECT_EQ(describe_failures(run.report, true), "");
}

TEST(Leadership, AKeyThatAPauseHeldBackPutsOffTheNext) {
  EXPECT_EQ(run_case("late-key").failures(), "");
}

TEST(Leadership, ARestartedStandbyIsReadyInFiveSecondsLateInALecture) {
  const SimulatedRun run(
      small_scenario(R"({"encoders": 2, "duration_s": 410, "checks": {"masked": true}, "events": [
      {"at_s": 400, "kind": "kill", "who": {"role": "standby"}, "for_s": 1, "state": "wiped"},
      {"at_s": 406, "kind": "kill", "who": {"role": "encoder"}, "for_s": null}]})"));
  EXPECT_EQ(run.failures(), "");
  EXPECT_LT(*run.report.all.raw_gap_ms.max, 250);
}

}  // namespace
}  // namespace holdfast
