// Those who are watching keep their seats, and what they get in them.
#include <fmt/format.h>

#include "kits/known_kit/known_issue.h"
#include "run.h"

namespace holdfast {
namespace {

Scenario known_case(const std::string& name) {
  return load_scenario(HOLDFAST_SOURCE_DIR "/scenarios/cases/" + name + ".json");
}

TEST(Seats, APausedRelaysViewersGetThemBack) {
  const SimulatedRun run(known_case("full-pause"));
  EXPECT_EQ(run.failures(), "");
  EXPECT_EQ(run.report.all.join_ms.samples, 40);
}

TEST(Seats, AFullLinkServesTheStreamsCapAsWellAsARoomyOne) {
  Scenario scenario = known_case("egress-full");
  const auto delay_with = [&](std::uint32_t playout_ms) {
    scenario.playout_ms = playout_ms;
    const SimulatedRun run(scenario);
    EXPECT_EQ(run.failures(), "");
    EXPECT_GE(*run.report.all.fps_min, 28);
    EXPECT_GE(run.report.all.join_ms.samples, 30);
    return run.report.all.delay_ms;
  };
  const double usual_ms = *delay_with(240).p50;
  // The default budget would hide a queue.
  const auto full = delay_with(64);
  scenario.sites.front().egress_mbps *= 10;
  const auto roomy = delay_with(64);
  EXPECT_LE(*full.p50, 1.15 * *roomy.p50);
  EXPECT_LE(*full.p99, 1.15 * *roomy.p99);
  EXPECT_LE(usual_ms, 245) << "more than the known issue";
  EXPECT_LE(*full.p50, 234) << "more than the known issue";
  const KnownIssue issue("late-on-a-full-link", "usual_ms|full.p50");
  EXPECT_LE(usual_ms, 240);
  EXPECT_LE(*full.p50, 224);
}

TEST(Seats, PagesThatReloadInAFullFleetGetTheirOwnBack) {
  const SimulatedRun run(known_case("reload-in-full-fleet"));
  EXPECT_EQ(run.failures(), "");
  EXPECT_EQ(run.report.all.join_ms.samples, 136 + 40);
  EXPECT_EQ(run.events(EventKind::kRefused).size(), 0U);
}

TEST(Seats, AreTakenOverByStudentsOnWebSocketWhoWakeInAFullFleet) {
  const SimulatedRun run(small_scenario(R"({"duration_s": 21,
    "links": {"plain": {"rtt_ms": [30, 60], "udp_blocked": true}},
    "sites": [{"name": "near", "relays": [0, 2], "core_rtt_ms": 1, "core_loss_pct": 0, "max_viewers": 6, "egress_mbps": 2000}],
    "cohorts": [{"name": "class", "link": "plain", "count": 18, "relays": [0, 2],
                 "joins": [{"from_s": 3, "to_s": 9, "count": 18}]}],
    "events": [{"at_s": 14, "kind": "sleep", "who": {"cohort": "class", "pick": 12}, "for_s": 3.5}]})"));
  EXPECT_EQ(std::ranges::count_if(run.events(EventKind::kRefused),
                                  [](const StampedEvent& each) { return each.at > 14s; }),
            0);
  run.expect_all_checks();
}

TEST(Seats, ThatAreOfferedButHeldSendNobodyRoundInCircles) {
  const SimulatedRun run(known_case("crowded-door"));
  EXPECT_EQ(run.failures(), "");
}

TEST(Seats, AreFoundByAFarViewerForWhomOneIsHeld) {
  const SimulatedRun run(known_case("crowded-door"), 85);
  run.expect_all_checks();
}

// Each relay's frames are late for a moment, so that every viewer asks a spare for them.
TEST(Seats, ThatViewersOnlyBorrowAreRefusedToNoNewcomer) {
  const SimulatedRun run(small_scenario(R"({"duration_s": 13,
    "sites": [{"name": "near", "relays": [0, 3], "core_rtt_ms": 1, "core_loss_pct": 0, "max_viewers": 25, "egress_mbps": 2000}],
    "cohorts": [{"name": "class", "link": "plain", "count": 90, "relays": [0, 3],
                 "joins": [{"from_s": 3, "to_s": 4, "count": 70}, {"from_s": 8.1, "to_s": 8.6, "count": 20}]}],
    "events": [{"at_s": 8, "kind": "partition", "who": {"site": "near"}, "peer": {"role": "its_viewers"},
                "direction": "out", "effect": "hold", "for_s": 0.24}],
    "checks": {"refusals": "none"}})"));
  EXPECT_GT(std::ranges::count_if(run.events(EventKind::kAdmitted),
                                  [](const StampedEvent& each) { return each.at > 8s; }),
            40);
  run.expect_all_checks();
}

TEST(Seats, AreFoundThoughTheNearRelaysAreNearlyFull) {
  Scenario scenario = known_case("crowded-door");
  scenario.duration_s = 14;
  scenario.events.clear();
  scenario.checks = {.refusals = ChecksSpec::Refusals::kNone};
  for (CohortSpec& cohort : scenario.cohorts)
    cohort.count = cohort.joins.front().count = cohort.count * 6 / 10;
  for (std::uint64_t seed = 1; seed <= 8; ++seed)
    EXPECT_EQ(SimulatedRun(scenario, seed).failures(), "") << seed;
}

// Twelve watchers fill the fleet. They are slow to ask again, and the twelve who wait for a seat are quick.
SimulatedRun full_fleet(int relays, std::string_view events, std::string_view watchers_leave = "",
                        std::string_view checks = R"({"refusals": "required"})") {
  return SimulatedRun(small_scenario(fmt::format(
      R"({{"duration_s": 65,
      "sites": [{{"name": "near", "relays": [0, {0}], "core_rtt_ms": 1, "core_loss_pct": 0, "max_viewers": {1},
                  "egress_mbps": 2000}}],
      "cohorts": [
        {{"name": "class", "link": "plain", "count": 12, "relays": [0, {0}], "retry_ms": [7000, 9000],
          "joins": [{{"from_s": 3, "to_s": 5, "count": 12}}], "leaves": [{3}]}},
        {{"name": "late", "link": "plain", "count": 12, "relays": [0, {0}], "retry_ms": [200, 400],
          "joins": [{{"from_s": 8, "to_s": 9, "count": 12}}]}}],
      "events": [{2}], "checks": {4}}})",
      relays - 1, 12 / relays, events, watchers_leave, checks)));
}

class SeatsOfRelays : public testing::TestWithParam<int> {};

TEST_P(SeatsOfRelays, GoToNoNewcomerThroughAnyFaultOfOne) {
  for (const std::string_view fault :
       {R"("kind": "pause")", R"("kind": "kill", "state": "wiped")",
        R"("kind": "partition", "peer": {"role": "its_viewers"}, "direction": "both", "effect": "drop")"}) {
    for (const double seconds : {0.2, 2.5, 12.0, 29.0}) {
      const std::string event =
          fmt::format(R"({{"at_s": 12, "who": {{"relay_ids": [0]}}, "for_s": {}, {}}})", seconds, fault);
      const SimulatedRun run = full_fleet(GetParam(), event);
      EXPECT_EQ(run.failures(), "") << event;
      EXPECT_EQ(run.report.all.join_ms.samples, 12) << event;
    }
  }
}

TEST_P(SeatsOfRelays, GoToNoNewcomerThoughTheEncoderIsDownWhenOneRestarts) {
  const SimulatedRun run = full_fleet(GetParam(), R"(
      {"at_s": 12, "kind": "kill", "who": {"relay_ids": [0]}, "for_s": 4, "state": "wiped"},
      {"at_s": 14, "kind": "kill", "who": {"role": "encoder"}, "for_s": 8, "state": "wiped"})");
  EXPECT_EQ(run.failures(), "");
  EXPECT_EQ(run.report.all.join_ms.samples, 12);
}

TEST_P(SeatsOfRelays, GoToNoNewcomerThoughEveryServerRestarts) {
  const SimulatedRun run = full_fleet(GetParam(), R"(
      {"at_s": 12, "kind": "kill", "who": {"site": "near"}, "for_s": 4, "state": "wiped"},
      {"at_s": 13, "kind": "kill", "who": {"role": "encoder"}, "for_s": 6, "state": "wiped"})");
  EXPECT_EQ(run.report.violations(Check::kSeats), 0) << run.failures();
  EXPECT_EQ(run.report.all.join_ms.samples, 12);
}

TEST_P(SeatsOfRelays, AreNotHeldForThoseWhoNeverComeBack) {
  const SimulatedRun run = full_fleet(
      GetParam(), R"({"at_s": 12, "kind": "kill", "who": {"relay_ids": [0]}, "for_s": 8, "state": "wiped"})",
      R"({"from_s": 14, "to_s": 15, "count": 12, "silent_pct": 100})",
      R"({"refusals": "required", "min_admitted": [{"at_s": 33, "count": 12}]})");
  EXPECT_EQ(run.failures(), "");
}

INSTANTIATE_TEST_SUITE_P(Fleets, SeatsOfRelays, testing::Values(1, 3));

TEST(Seats, ARestartedRelayHoldsOnlyThoseThatItOwes) {
  const SimulatedRun run(small_scenario(R"({"duration_s": 25,
      "sites": [{"name": "near", "relays": [0, 0], "core_rtt_ms": 1, "core_loss_pct": 0, "max_viewers": 20, "egress_mbps": 2000}],
      "cohorts": [{"name": "class", "link": "plain", "count": 20, "relays": [0, 0],
                   "joins": [{"from_s": 3, "to_s": 4, "count": 10}, {"from_s": 11, "to_s": 15, "count": 10}]}],
      "events": [{"at_s": 10, "kind": "kill", "who": {"relay_ids": [0]}, "for_s": 3, "state": "wiped"}]})"));
  EXPECT_EQ(run.failures(), "");
}

// The class moves to relay 1 for a moment, and others take its seats at relay 0, which still counts it.
TEST(Seats, ThatAreGoneLeaveNoViewerCountedAtItsFormerRelay) {
  const SimulatedRun run(small_scenario(R"({"duration_s": 26,
    "sites": [{"name": "near", "relays": [0, 0], "core_rtt_ms": 1, "core_loss_pct": 0, "max_viewers": 4, "egress_mbps": 2000},
              {"name": "next", "relays": [1, 1], "core_rtt_ms": 1, "core_loss_pct": 0, "max_viewers": 20, "egress_mbps": 2000}],
    "cohorts": [{"name": "class", "link": "plain", "count": 4, "relays": [0, 0], "joins": [{"from_s": 3, "to_s": 4, "count": 4}]},
                {"name": "late", "link": "plain", "count": 4, "relays": [0, 0], "joins": [{"from_s": 10, "to_s": 10.2, "count": 4}]}],
    "events": [{"at_s": 8, "kind": "partition", "who": {"relay_ids": [0]}, "peer": {"role": "its_viewers"},
                "direction": "out", "effect": "drop", "for_s": 1},
               {"at_s": 18, "kind": "partition", "who": {"relay_ids": [0]}, "peer": {"role": "its_viewers"},
                "direction": "both", "effect": "drop", "for_s": 3}]})"));
  EXPECT_EQ(run.failures(), "");
}

// Frames are old when they come after a pause, as at a takeover, which once sent a whole audience to its
// spares.
TEST(Seats, APauseOfTheWholeStreamSeatsFewViewersAtTheirSpares) {
  const SimulatedRun run(small_scenario(R"({"duration_s": 10,
    "cohorts": [{"name": "class", "link": "plain", "count": 60, "relays": [0, 3], "joins": [{"from_s": 3, "to_s": 4, "count": 60}]}],
    "events": [{"at_s": 8, "kind": "partition", "who": {"role": "encoder"}, "peer": {"role": "other_servers"},
                "direction": "out", "effect": "hold", "for_s": 0.25}]})"));
  EXPECT_EQ(run.failures(), "");
  const auto is_late = [](const StampedEvent& admitted) { return admitted.at > 8s; };
  EXPECT_LE(std::ranges::count_if(run.events(EventKind::kAdmitted), is_late), 6);
}

// It depends on where among the frames the leader dies.
TEST(Seats, AChangeOfLeaderSeatsFewViewersAtTheirSpares) {
  std::ptrdiff_t second_seats = 0;
  for (const double at_s : {12.0, 12.05, 12.1, 12.15, 12.2}) {
    const SimulatedRun run(small_scenario(fmt::format(
        R"({{"duration_s": 14, "encoders": 2, "links": {{"plain": {{"rtt_ms": 120}}}},
        "cohorts": [{{"name": "class", "link": "plain", "count": 30, "relays": [0, 3],
                      "joins": [{{"from_s": 3, "to_s": 4, "count": 30}}]}}],
        "events": [{{"at_s": {}, "kind": "kill", "who": {{"role": "encoder"}}, "for_s": 5, "state": "wiped"}}]}})",
        at_s)));
    const auto is_late = [](const StampedEvent& admitted) { return admitted.at > 12s; };
    second_seats = std::max(second_seats, std::ranges::count_if(run.events(EventKind::kAdmitted), is_late));
  }
  EXPECT_LE(second_seats, 3);
}

}  // namespace
}  // namespace holdfast
