// Relays of several threads.
#include <set>

#include "run.h"

namespace holdfast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Thirty viewers on relays of three threads, each of which is meant for ten.
Scenario threaded(int relays, const std::string& events = "[]") {
  const std::string span = "[0, " + std::to_string(relays - 1) + "]";
  return small_scenario(R"({"encoders": 2, "events": )" + events + R"(,
    "stream": {"key_bytes": 24000, "kinds": {"steady": {"change_bytes": 1200}}},
    "sites": [{"name": "near", "relays": )" +
                        span + R"(, "core_rtt_ms": 1, "core_loss_pct": 0, "max_viewers": 30,
               "egress_mbps": 2000, "threads": 3}],
    "cohorts": [{"name": "class", "link": "plain", "count": 30, "relays": )" +
                        span + R"(, "joins": [{"from_s": 3, "to_s": 5, "count": 30}]}]})");
}

std::set<std::uint32_t> sections_with_members(const SimulatedRun& run) {
  std::set<std::uint32_t> sections;
  for (const auto& [at, event] : run.events(EventKind::kPromoted)) sections.insert(event.count);
  return sections;
}

// Viewers of a thread that stands still do freeze, and no fault excuses that.
void expect_right_answers(const SimulatedRun& run) {
  std::istringstream lines(run.failures());
  for (std::string line; std::getline(lines, line);)
    EXPECT_THAT(line, testing::ContainsRegex("recovery|no_hiding|return|membership.left_out"));
}

TEST(Workers, ShareALectureThroughTheLossOfARelayAndOfTheLeader) {
  const SimulatedRun run(threaded(3, R"([
    {"at_s": 9, "kind": "kill", "who": {"relay_ids": [0]}, "for_s": 2},
    {"at_s": 16, "kind": "kill", "who": {"role": "encoder"}, "for_s": 2}])"));
  run.expect_all_checks();
  EXPECT_THAT(sections_with_members(run), ElementsAre(0, 1, 2));
}

TEST(Workers, KeepTheirMembersThroughAPauseOfTheWholeRelay) {
  const SimulatedRun run(
      threaded(1, R"([{"at_s": 12, "kind": "pause", "who": {"relay_ids": [0]}, "for_s": 1}])"));
  run.expect_all_checks();
  EXPECT_THAT(run.events(EventKind::kDemoted), IsEmpty());
}

TEST(Workers, GiveAReloadedPageItsSeatInAFullHouse) {
  const SimulatedRun run(
      threaded(1, R"([{"at_s": 12, "kind": "reload", "who": {"cohort": "class", "pick": 15}}])"));
  run.expect_all_checks();
  EXPECT_EQ(run.events(EventKind::kAdmitted).size(), 45U);
}

TEST(Workers, SeatNobodyTwiceWhoseWebSocketOpenedWhileTheRelayStartedUp) {
  Scenario scenario = threaded(1, R"([
    {"at_s": 7, "kind": "kill", "who": {"relay_ids": [0]}, "for_s": 0.8},
    {"at_s": 13, "kind": "kill", "who": {"relay_ids": [0]}, "for_s": 1.4}])");
  scenario.sites.front().max_viewers = 60;
  const SimulatedRun run(scenario, 1, {.relay_start_up = 800ms});
  EXPECT_EQ(run.report.violations(Rule::kUnconfirmedReference), 0U);
  for (const StoredLog& log : run.records.logs) {
    std::set<ViewerId> seated;
    EventReader reader(log);
    for (StampedEvent each; reader.next(each);) {
      if (each.event.kind == EventKind::kReleased) seated.erase(each.event.viewer);
      EXPECT_TRUE(each.event.kind != EventKind::kAdmitted || seated.insert(each.event.viewer).second);
    }
  }
}

TEST(Workers, SleepWhileTheFirstHasRoom) {
  const auto ample = [](RelayId, TrueTime, const RelayStatus&) { return CpuBudget{.seats = 300}; };
  const SimulatedRun run(threaded(1), 1, {.gauge_cpu = ample});
  run.expect_all_checks();
  EXPECT_THAT(sections_with_members(run), ElementsAre(0));
}

TEST(Workers, SeatWhatEachCanCarry) {
  const auto slow = [](RelayId, TrueTime, const RelayStatus&) { return CpuBudget{.seats = 21}; };
  const SimulatedRun run(threaded(1), 1, {.gauge_cpu = slow});
  std::array<int, 3> members{};
  for (const auto& [at, event] : run.events(EventKind::kPromoted)) ++members.at(event.count);
  EXPECT_THAT(members, ElementsAre(7, 7, 7));
}

TEST(Workers, OneThatLosesItsCpuMovesItsExcessThoughTheOthersSleep) {
  Scenario scenario = threaded(3);
  scenario.cohorts.front().relays = {0, 0};
  std::uint32_t seated = 0;
  const auto gauge = [&](RelayId relay, TrueTime at, const RelayStatus& status) {
    if (relay == RelayId{0}) seated = status.own.members + status.own.guests;
    return CpuBudget{.seats = relay == RelayId{0} && at > 10s ? 54U : 300U};
  };
  SimulatedRun(scenario, 1, {.gauge_cpu = gauge}).expect_all_checks();
  EXPECT_THAT(seated, testing::AllOf(testing::Ge(18U), testing::Le(20U)));
}

TEST(Workers, OneThatHasMovedItsExcessDoesNotTakeItBack) {
  Scenario scenario = threaded(3);
  scenario.cohorts.front().relays = {0, 0};
  std::uint32_t most_seated = 0;
  const auto gauge = [&](RelayId relay, TrueTime at, const RelayStatus& status) {
    if (relay != RelayId{0}) return CpuBudget{.seats = 300};
    if (at > 9s) most_seated = std::max(most_seated, status.own.members + status.own.guests);
    return CpuBudget{.seats = at > 7s ? 54U : 300U};
  };
  SimulatedRun(scenario, 1, {.gauge_cpu = gauge}).expect_all_checks();
  EXPECT_EQ(most_seated, 18U);
}

TEST(Workers, OneThatIsBrieflyLateKeepsItsMembers) {
  const SimulatedRun run(threaded(1), 1, {.stuck_workers = {{RelayId{0}, 1, 12s, 12900ms}}});
  expect_right_answers(run);
  EXPECT_THAT(run.events(EventKind::kDemoted), IsEmpty());
}

class StuckWorkers : public testing::TestWithParam<Duration> {};

// Past 4 s the trunk stops writing to it, and then sends it the stream afresh.
TEST_P(StuckWorkers, HoldUpNobodyElseAndTheirMembersComeBackByAKey) {
  constexpr TrueTime kFrom = 8s;
  const TrueTime until = kFrom + GetParam();
  const SimulatedRun run(threaded(1), 1, {.stuck_workers = {{RelayId{0}, 1, kFrom, until}}});
  expect_right_answers(run);
  const auto viewers = [&](EventKind kind, TrueTime from, TrueTime to,
                           std::optional<std::uint32_t> section = {}) {
    std::set<ViewerId> found;
    for (const auto& [at, event] : run.events(kind)) {
      if (at >= from && at < to && event.count == section.value_or(event.count)) found.insert(event.viewer);
    }
    return found;
  };
  const std::set<ViewerId> stuck = viewers(EventKind::kPromoted, 0s, kFrom, 1);
  ASSERT_EQ(stuck.size(), 10U);
  EXPECT_EQ(viewers(EventKind::kDisplayed, until - 100ms, until).size(), 20U);
  EXPECT_THAT(viewers(EventKind::kCommonDeclared, until - 1s, until), testing::SizeIs(1));
  EXPECT_EQ(viewers(EventKind::kDemoted, 0s, 20s), stuck);
  EXPECT_EQ(viewers(EventKind::kPromoted, until, 20s), stuck);
  std::set<ViewerId> keyed;
  for (const auto& [at, event] : run.events(EventKind::kConfirmed)) {
    if (at > kFrom && is_key(event.frame_kind)) keyed.insert(event.viewer);
  }
  EXPECT_EQ(keyed, stuck);
}

INSTANTIATE_TEST_SUITE_P(Workers, StuckWorkers, testing::Values(3s, 6s));

}  // namespace
}  // namespace holdfast
