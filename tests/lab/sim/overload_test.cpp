// Trouble makes every part ask less, and stays where it began.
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
