// Trouble makes every part ask less, and stays where it began.
#include <cmath>
#include <map>

#include "run.h"

namespace holdfast {
namespace {

Scenario load_case(const std::string& name) {
  return load_scenario(HOLDFAST_SOURCE_DIR "/scenarios/cases/" + name + ".json");
}

std::ptrdiff_t count(const SimulatedRun& run, EventKind kind, TrueTime from, TrueTime until) {
  return std::ranges::count_if(run.events(kind),
                               [&](const StampedEvent& each) { return from <= each.at && each.at < until; });
}

TEST(Overload, ViewersWhoseOwnLinkIsLateTryAboutOneOtherSeat) {
  Scenario scenario = load_case("all-late");
  scenario.duration_s = 32;
  const SimulatedRun run(scenario);
  run.expect_all_checks();
  EXPECT_LE(count(run, EventKind::kAdmitted, 20s, 32s), 150);
}

TEST(Overload, TheKeysOfAHallThatLostItsRelayYieldToItsPictures) {
  const SimulatedRun run(load_case("hall-loses-its-relay"));
  EXPECT_LE(run.report.violations(Check::kRecovery), 120);
  EXPECT_LT(*run.report.all.net_gap_ms.max, 1100);
  const KnownIssue issue("crowded-building", R"(recovery\.gap|all\.freezes)");
  run.expect_all_checks();
  EXPECT_EQ(run.report.all.freezes, 0U);
}

TEST(Overload, TwoSlowRelaysOfTwentyFreezeNobody) {
  const SimulatedRun run(load_case("slow-relays"));
  run.expect_all_checks();
  EXPECT_EQ(run.report.all.freezes, 0U);
  EXPECT_GE(count(run, EventKind::kDisplayed, 49s, 54s), 800 * 5 * 29.9);
}

// Relay 0 has 100 viewers and loses 15% of its CPU every 6 s, while the others are empty. Gives the seconds
// with under 20 frames, summed over the viewers.
std::ptrdiff_t thin_seconds(int round_trip_ms) {
  Scenario scenario = small_scenario(R"({"duration_s": 37,
    "links": {"plain": {"rtt_ms": )" +
                                     std::to_string(round_trip_ms) + R"(}},
    "cohorts": [{"name": "class", "link": "plain", "count": 100, "relays": [0, 0],
                 "joins": [{"from_s": 3, "to_s": 5, "count": 100}]}],
    "events": [{"at_s": 7, "kind": "slow", "who": {"relay_ids": [0]}, "for_s": 5.99, "share": 0.5}]})");
  scenario.sites.front().max_viewers = 200;
  scenario.events.resize(5, FaultSpec(scenario.events.front()));
  for (int step = 0; step < 5; ++step) {
    const double at_s = 7 + 6 * step;
    const double share = 0.04 * std::pow(0.85, step);
    scenario.events.at(step).at_s = {at_s, at_s};
    scenario.events.at(step).share = {share, share};
  }
  const SimulatedRun run(scenario, 2);
  run.expect_all_checks();
  std::map<std::pair<ViewerId, std::int64_t>, int> shown;
  for (const auto& [at, event] : run.events(EventKind::kDisplayed)) {
    if (at >= 7s && at < 36s) ++shown[{event.viewer, at / 1s}];
  }
  EXPECT_EQ(shown.size(), 100U * 29);
  return std::ranges::count_if(shown, [](const auto& each) { return each.second < 20; });
}

TEST(Overload, ARelayThatLosesCpuMovesNearViewersBeforeTheirFrameRateFalls) {
  EXPECT_EQ(thin_seconds(20), 0);
}

TEST(Overload, ARelayThatLosesCpuMovesFarViewersBeforeTheirFrameRateFalls) {
  const std::ptrdiff_t thin = thin_seconds(120);
  EXPECT_LE(thin, 262);
  const KnownIssue issue("thinned-while-moving", "thin");
  EXPECT_EQ(thin, 0);
}

TEST(Overload, AFleetThatWasSlowEverywhereRecovers) {
  Scenario scenario = load_case("slow-fleet");
  scenario.duration_s = 40;
  const SimulatedRun run(scenario);
  EXPECT_EQ(run.report.violations(Check::kJoin), 0U);
  EXPECT_GE(count(run, EventKind::kDisplayed, 34s, 36s), 400 * 2 * 29);
}

// Key frames hold the reports up, so relays go missing from the fleet's sums again and again.
TEST(Overload, NewcomersAreNotTakenForViewersWhoAreMissing) {
  Scenario scenario = load_case("thin-uplinks");
  scenario.duration_s = 23;
  scenario.events.clear();
  EXPECT_EQ(SimulatedRun(scenario).report.viewers.refused, 0U);
}

TEST(Overload, OfOneSiteBehindThinUplinksStaysThere) {
  const SimulatedRun run(load_case("thin-uplinks"));
  run.expect_all_checks();
  EXPECT_GE(count(run, EventKind::kDisplayed, 32s, 46s), 600 * 14 * 29.9);
}

}  // namespace
}  // namespace holdfast
