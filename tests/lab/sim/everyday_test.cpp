// The commonest classes of the fault search's failures, each in its plainest form.
#include <map>
#include <set>

#include "run.h"

namespace holdfast {
namespace {

std::uint64_t key_bytes_sent(const SimulatedRun& run, TrueTime from) {
  std::uint64_t bytes = 0;
  for (const StampedEvent& sent : run.events(EventKind::kSent)) {
    if (sent.at > from && is_key(sent.event.frame_kind)) bytes += sent.event.bytes;
  }
  return bytes;
}

TEST(ABreakJustUnderTheLease, BetweenServersCostsNoKey) {
  const SimulatedRun run(small_scenario(R"({"duration_s": 30, "events": [
      {"at_s": 7, "kind": "partition", "who": {"relay_ids": [0]}, "peer": {"role": "other_servers"},
       "direction": "both", "effect": "drop", "for_s": 1.495, "repeat": {"every_s": 3.013, "until_s": 27}}]})"));
  EXPECT_EQ(run.failures(), "");
  EXPECT_EQ(key_bytes_sent(run, 7s), 0U);
}

// A relay may let a member go only once another counts it.
void expect_all_counted_until(TrueTime until, const SimulatedRun& run) {
  std::vector<StampedEvent> changes = run.events(EventKind::kPromoted);
  std::ranges::copy(run.events(EventKind::kDemoted), std::back_inserter(changes));
  std::ranges::stable_sort(changes, {}, &StampedEvent::at);
  std::map<ViewerId, std::set<SessionId>> counted_in;
  for (const StampedEvent& change : changes) {
    std::set<SessionId>& sessions = counted_in[change.event.viewer];
    if (change.event.kind == EventKind::kPromoted) {
      sessions.insert(change.event.session);
    } else {
      sessions.erase(change.event.session);
    }
    EXPECT_TRUE(!sessions.empty() || change.at > until) << to_seconds(change.at);
  }
  std::set<ViewerId> seated;
  for (const StampedEvent& each : run.events(EventKind::kAdmitted)) seated.insert(each.event.viewer);
  ASSERT_FALSE(seated.empty());
  EXPECT_EQ(counted_in.size(), seated.size());
  const auto is_early = [&](const StampedEvent& each) { return each.at <= until; };
  EXPECT_LE(std::ranges::count_if(run.events(EventKind::kDemoted), is_early), std::ssize(seated))
      << "one handover for each viewer is enough";
}

TEST(ABreakJustUnderTheLease, FromACounterThatSendsNoFramesLeavesNobodyOut) {
  const SimulatedRun run(small_scenario(R"({"duration_s": 30, "events": [
      {"at_s": 7, "kind": "partition", "who": {"relay_ids": [0]}, "peer": {"role": "its_viewers"},
       "direction": "out", "effect": "drop", "for_s": 1.495, "repeat": {"every_s": 3.013, "until_s": 27}}]})"));
  EXPECT_EQ(run.failures(), "");
  expect_all_counted_until(29s, run);
}

TEST(ABreakJustUnderTheLease, OfARelayThatStandsStillLeavesNobodyOut) {
  const SimulatedRun run(small_scenario(R"({"duration_s": 30, "links": {"plain": {"rtt_ms": 80}}, "events": [
      {"at_s": 7, "kind": "pause", "who": {"relay_ids": [0]}, "for_s": 1.48, "repeat": {"every_s": 3.013, "until_s": 27}}]})"));
  EXPECT_EQ(run.failures(), "");
  expect_all_counted_until(29s, run);
}

// The spare stands still halfway through the key, and joiners cause a newer one meanwhile.
TEST(AKeyForMembership, GoesOnAtTheNextRelayFromWhereTheLastStopped) {
  const SimulatedRun run(small_scenario(R"({"duration_s": 20, "stream": {"key_bytes": 720000},
      "sites": [{"name": "near", "relays": [0, 2], "core_rtt_ms": 1, "core_loss_pct": 0, "max_viewers": 40,
                 "egress_mbps": 2000}],
      "cohorts": [{"name": "class", "link": "plain", "count": 8, "relays": [0, 0], "zipf": 0,
                   "joins": [{"from_s": 3, "to_s": 4, "count": 8}]},
                  {"name": "late", "link": "plain", "count": 1, "relays": [2, 2], "zipf": 0,
                   "joins": [{"from_s": 11, "to_s": 11, "count": 1}]}],
      "events": [{"at_s": 8, "kind": "kill", "who": {"relay_ids": [0]}, "for_s": null},
                 {"at_s": 11, "kind": "pause", "who": {"relay_ids": [1]}, "for_s": 5}]})"));
  EXPECT_EQ(run.failures(), "");
}

TEST(AJoinerThatSleeps, ShowsNoOldPictureWhenItWakes) {
  const SimulatedRun run(small_scenario(R"({"duration_s": 20, "links": {"plain": {"rtt_ms": 130}}, "events": [
      {"at_s": 4.2, "kind": "sleep", "who": {"cohort": "class", "pick": 10}, "for_s": 9}]})"));
  EXPECT_EQ(run.failures(), "");
}

TEST(ARestartedEncoder, DoesNotWaitAgainForAStandbyThatIsGone) {
  const SimulatedRun run(small_scenario(R"({"encoders": 2, "duration_s": 14, "events": [
      {"at_s": 6, "kind": "kill", "who": {"role": "standby"}, "for_s": null},
      {"at_s": 11, "kind": "kill", "who": {"role": "encoder"}, "for_s": 0.5, "state": "kept"}]})"));
  EXPECT_GT(run.events(EventKind::kLed).back().at, 11500ms);
  EXPECT_LT(run.events(EventKind::kLed).back().at, 11800ms);
}

TEST(AViewerThatADrainLeftWithNoSeat, GoesStraightBackToTheRestartedRelay) {
  const SimulatedRun run(small_scenario(R"({"duration_s": 34, "checks": {"refusals": null},
      "sites": [{"name": "near", "relays": [0, 1], "core_rtt_ms": 1, "core_loss_pct": 0, "max_viewers": 5,
                 "egress_mbps": 2000}],
      "cohorts": [{"name": "class", "link": "plain", "count": 10, "relays": [0, 1], "zipf": 0,
                   "joins": [{"from_s": 3, "to_s": 4, "count": 10}]}],
      "links": {"plain": {"rtt_ms": 60}},
      "events": [{"at_s": 7, "kind": "drain", "who": {"relay_ids": [0]}}]})"));
  EXPECT_EQ(run.failures(), "");
}

TEST(ADrainingRelay, ServesAgainWhenTheLastOtherOneIsLost) {
  const SimulatedRun run(small_scenario(R"({"duration_s": 22,
      "sites": [{"name": "near", "relays": [0, 1], "core_rtt_ms": 1, "core_loss_pct": 0, "max_viewers": 40,
                 "egress_mbps": 2000}],
      "cohorts": [{"name": "class", "link": "plain", "count": 10, "relays": [0, 1], "zipf": 0,
                   "joins": [{"from_s": 3, "to_s": 4, "count": 8}, {"from_s": 9, "to_s": 10, "count": 2}]}],
      "events": [{"at_s": 7, "kind": "drain", "who": {"relay_ids": [0]}},
                 {"at_s": 7.2, "kind": "kill", "who": {"relay_ids": [1]}, "for_s": 8, "state": "kept"}]})"));
  EXPECT_EQ(run.failures(), "");
}

TEST(APresenterWhoComesBack, ChangesNoLeader) {
  const SimulatedRun run(small_scenario(R"({"encoders": 2, "duration_s": 30, "events": [
      {"at_s": 6, "kind": "source", "who": {"role": "encoder"}, "state": "lost", "for_s": 3.513,
       "repeat": {"every_s": 5.037, "until_s": 25}},
      {"at_s": 6, "kind": "source", "who": {"role": "standby"}, "state": "lost", "for_s": 3.5,
       "repeat": {"every_s": 5.037, "until_s": 25}}]})"));
  EXPECT_EQ(run.failures(), "");
  EXPECT_EQ(run.events(EventKind::kLed).size(), 1U);
}

// The new leader restarts, and must wait before it makes a key.
TEST(AJoiner, StartsFromAKeyOfTheTimeWhenOnlyTheStandbyLackedItsSource) {
  const SimulatedRun run(small_scenario(R"({"encoders": 2, "duration_s": 16,
      "links": {"plain": {"down": {"mbps": 16}}},
      "cohorts": [{"name": "class", "link": "plain", "count": 5, "relays": [0, 3], "zipf": 0,
                   "joins": [{"from_s": 3, "to_s": 4, "count": 4}, {"from_s": 9.95, "to_s": 9.95, "count": 1}]}],
      "events": [{"at_s": 5, "kind": "source", "who": {"role": "standby"}, "state": "lost", "for_s": 2},
                 {"at_s": 8, "kind": "kill", "who": {"role": "encoder"}, "for_s": null},
                 {"at_s": 10.2, "kind": "kill", "who": {"role": "encoder"}, "for_s": 0.1, "state": "kept"}]})"));
  EXPECT_EQ(run.report.violations(Rule::kLateJoin), 0);
}

TEST(AJoiner, IsNotRefusedForLackOfVotersThatAreBack) {
  const SimulatedRun run(small_scenario(R"({"encoders": 2, "duration_s": 36,
      "cohorts": [{"name": "class", "link": "plain", "count": 7, "relays": [0, 0], "zipf": 0,
                   "joins": [{"from_s": 3, "to_s": 4, "count": 2}, {"from_s": 30, "to_s": 30.3, "count": 5}]}],
      "events": [{"at_s": 6, "kind": "kill", "who": {"role": "standby"}, "for_s": null},
                 {"at_s": 27, "kind": "pause", "who": {"relay_ids": [1, 2, 3]}, "for_s": 4.9}]})"));
  EXPECT_EQ(run.failures(), "");
}

TEST(ARestartedEncoder, OfAPoolDoesNotWaitForAVacantSlot) {
  const SimulatedRun run(small_scenario(R"({"duration_s": 14, "lectures": [{"name": "hall"}],
      "sites": [{"name": "near", "relays": [0, 1], "core_rtt_ms": 1, "core_loss_pct": 0, "max_viewers": 40,
                 "egress_mbps": 2000}],
      "cohorts": [{"name": "class", "lecture": "hall", "link": "plain", "count": 4, "relays": [1, 1], "zipf": 0,
                   "joins": [{"from_s": 3, "to_s": 4, "count": 4}]}],
      "events": [{"at_s": 8.2, "kind": "partition", "who": {"role": "encoder", "lecture": "hall"},
                  "peer": {"relay_ids": [0]}, "direction": "both", "effect": "drop", "for_s": null},
                 {"at_s": 8.4, "kind": "kill", "who": {"role": "encoder", "lecture": "hall"}, "for_s": 0.5,
                  "state": "kept"}]})"));
  EXPECT_LT(run.events(EventKind::kLed).back().at, 9400ms);
}

}  // namespace
}  // namespace holdfast
