// An encoder whose source is absent, still, lost or ended. A standby must never be worse than none.
#include <fmt/format.h>

#include "run.h"

namespace holdfast {
namespace {

std::string source(std::string_view who, std::string_view state, double at_s,
                   std::string_view for_s = "null") {
  return fmt::format(
      R"({{"at_s": {}, "kind": "source", "who": {{"role": "{}"}}, "state": "{}", "for_s": {}}})", at_s, who,
      state, for_s);
}

// From 10 s to 26 s, the leader and relay 0 are cut from the standby and the other three.
constexpr std::string_view kSplit = R"(
    {"at_s": 10, "for_s": 16, "kind": "partition", "effect": "drop", "who": {"role": "encoder"}, "peer": {"role": "standby"}},
    {"at_s": 10, "for_s": 16, "kind": "partition", "effect": "drop", "who": {"role": "encoder"}, "peer": {"relay_ids": [1, 2, 3]}},
    {"at_s": 10, "for_s": 16, "kind": "partition", "effect": "drop", "who": {"relay_ids": [0]}, "peer": {"role": "standby"}},
    {"at_s": 10, "for_s": 16, "kind": "partition", "effect": "drop", "who": {"relay_ids": [0]}, "peer": {"relay_ids": [1, 2, 3]}})";

SimulatedRun run_pair(const std::vector<std::string_view>& events, std::string_view more = "") {
  return SimulatedRun(small_scenario(fmt::format(R"({{"encoders": 2, "duration_s": 30, "events": [{}] {}}})",
                                                 fmt::join(events, ","), more)));
}

std::string joiners_at(double at_s) {
  return fmt::format(
      R"(, "cohorts": [{{"name": "class", "link": "plain", "count": 4, "relays": [0, 3], "zipf": 0,
      "joins": [{{"from_s": {0}, "to_s": {0}, "count": 4}}]}}])",
      at_s);
}

// The viewers that are shown a frame of that encoder in that time.
std::size_t viewers_of(const SimulatedRun& run, std::uint32_t encoder, TrueTime from, TrueTime until) {
  std::set<ViewerId> viewers;
  for (const auto& [at, event] : run.events(EventKind::kDisplayed)) {
    if (at > from && at < until && raw(term_of(event.frame)) % 2 == encoder) viewers.insert(event.viewer);
  }
  return viewers.size();
}

class WorseStandby : public testing::TestWithParam<const char*> {
 protected:
  const std::string standby = source("standby", GetParam(), 0);
};

TEST_P(WorseStandby, LeavesHiccupsToTheLeader) {
  for (const double pause_s : {0.2, 1.2}) {
    const SimulatedRun run = run_pair({standby, fmt::format(R"({{"at_s": 8, "kind": "pause", "for_s": {},
        "who": {{"role": "encoder"}}, "repeat": {{"every_s": 3, "until_s": 20}}}})",
                                                            pause_s)});
    EXPECT_EQ(run.failures(), "");
    EXPECT_EQ(run.events(EventKind::kLed).size(), 1);
  }
}

TEST_P(WorseStandby, LeavesItsSideOfASplitToTheLeadersRelay) {
  const SimulatedRun run = run_pair({standby, kSplit});
  EXPECT_EQ(viewers_of(run, 0, 12s, 13s), 10);
  EXPECT_EQ(viewers_of(run, 0, 24s, 25s), 10);
}

TEST_P(WorseStandby, WaitsForALeaderThatRestarts) {
  const SimulatedRun run =
      run_pair({standby, R"({"at_s": 10, "kind": "kill", "who": {"role": "encoder"}, "for_s": 1})"});
  EXPECT_EQ(run.failures(), "");
  for (const auto& [at, event] : run.events(EventKind::kLed)) EXPECT_EQ(event.count, 0);
}

TEST_P(WorseStandby, LeadsWhenTheLeaderIsGoneForGood) {
  const SimulatedRun run =
      run_pair({standby, R"({"at_s": 10, "kind": "kill", "who": {"role": "encoder"}, "for_s": null})"});
  EXPECT_EQ(run.events(EventKind::kLed).back().event.count, 1);
  EXPECT_LT(run.events(EventKind::kLed).back().at, 15s);
}

INSTANTIATE_TEST_SUITE_P(Sources, WorseStandby, testing::Values("lost", "still"));

TEST(Sources, AStandbyWhoseSourceTheSplitTakesSendsNoFrame) {
  const SimulatedRun run = run_pair({source("standby", "lost", 10, "16"), kSplit});
  EXPECT_EQ(viewers_of(run, 1, 0s, 26s), 0);
  EXPECT_EQ(viewers_of(run, 0, 12s, 13s), 10);
}

// It remembers no fleet, and nor do its relays.
TEST(Sources, ViewersLeaveAStandbyThatRestartedBehindASplitWithNoSource) {
  const SimulatedRun run =
      run_pair({source("standby", "lost", 0), kSplit,
                R"({"at_s": 10, "kind": "kill", "who": {"role": "standby"}, "for_s": 0.5})",
                R"({"at_s": 10, "kind": "kill", "who": {"relay_ids": [1, 2, 3]}, "for_s": 0.5})"},
               R"(, "checks": {"refusals": null})" + joiners_at(14));
  EXPECT_THAT(run.failures(), testing::Not(testing::HasSubstr("return.stuck")));
}

TEST(Sources, ViewersLeaveALeaderWhoseSourceTheSplitTakes) {
  const SimulatedRun run = run_pair({source("encoder", "lost", 10, "16"), kSplit});
  EXPECT_EQ(viewers_of(run, 1, 15s, 16s), 10);
}

TEST(Sources, AStandbyTakesOverAtOnceWhenItsSourceComes) {
  const SimulatedRun run =
      run_pair({source("standby", "lost", 6, "5"),
                R"({"at_s": 10, "kind": "kill", "who": {"role": "encoder"}, "for_s": null})"});
  EXPECT_EQ(viewers_of(run, 1, 11s, 11500ms), 10);
}

TEST(Sources, AStandbyNeverShowsWhatItsOwnSourceLeft) {
  const SimulatedRun run =
      run_pair({source("standby", "lost", 6),
                R"({"at_s": 12, "kind": "kill", "who": {"role": "encoder"}, "for_s": null})"});
  EXPECT_EQ(viewers_of(run, 1, 0s, 30s), 0);
}

TEST(Sources, AStillImageIsShownOnlyIfThePresenterStaysAway) {
  const std::string image = source("standby", "still", 0);
  EXPECT_EQ(run_pair({image, source("encoder", "lost", 10, "2")}).events(EventKind::kLed).size(), 1);
  const SimulatedRun run = run_pair({image, source("encoder", "lost", 10, "10")});
  EXPECT_EQ(viewers_of(run, 1, 15s, 16s), 10);
  EXPECT_EQ(viewers_of(run, 0, 21s, 22s), 10);
}

TEST(Sources, AStillImageStartsWhileTheOtherEncoderAndARelayAreOff) {
  const SimulatedRun run =
      run_pair({source("encoder", "still", 8),
                R"({"at_s": 8, "kind": "kill", "who": {"role": "standby"}, "for_s": null})",
                R"({"at_s": 8, "kind": "kill", "who": {"relay_ids": [3]}, "for_s": null})",
                R"({"at_s": 8, "kind": "kill", "who": {"role": "encoder"}, "for_s": 5})"});
  EXPECT_EQ(viewers_of(run, 0, 20s, 21s), 10);
}

TEST(Sources, AStillImageIsShownWhenARelayIsLostWithTheLeader) {
  const SimulatedRun run =
      run_pair({source("standby", "still", 0),
                R"({"at_s": 10, "kind": "kill", "who": {"relay_ids": [3]}, "for_s": null})",
                R"({"at_s": 10, "kind": "kill", "who": {"role": "encoder"}, "for_s": null})"});
  ASSERT_EQ(viewers_of(run, 0, 9s, 10s), 10);
  const KnownIssue issue("image-held-back", "viewers_of");
  EXPECT_EQ(viewers_of(run, 1, 20s, 21s), 10);
}

TEST(Sources, ARestartInASplitLeavesNobodyWithAStillImage) {
  const SimulatedRun run =
      run_pair({source("standby", "still", 0), kSplit,
                R"({"at_s": 17, "kind": "kill", "who": {"relay_ids": [0]}, "for_s": 0.3})"});
  EXPECT_EQ(viewers_of(run, 0, 24s, 25s), 10);
}

TEST(Sources, AStillImageExcusesNoGap) {
  const auto faults_of = [](const char* state) {
    return std::ranges::count_if(run_pair({source("encoder", state, 10, "2")}).records.notes,
                                 [](const LabNote& note) { return std::holds_alternative<FaultNote>(note); });
  };
  EXPECT_EQ(faults_of("still"), 0);
  EXPECT_EQ(faults_of("lost"), 1);
}

// After a short break the relays still have a key of the lecture before.
TEST(Sources, AClassThatWaitsIsShownNothingOfTheLectureBefore) {
  for (const char* break_s : {"5", "25"}) {
    const SimulatedRun run(small_scenario(fmt::format(R"({{"duration_s": 40, "events": [{}] {}}})",
                                                      source("encoder", "lost", 6, break_s), joiners_at(8))));
    const TrueTime back_at = 6s + from_seconds(std::stod(break_s));
    const std::vector<StampedEvent> captures = run.events(EventKind::kCaptured);
    const FrameId first = std::ranges::lower_bound(captures, back_at, {}, &StampedEvent::at)->event.frame;
    for (const auto& [at, event] : run.events(EventKind::kSent)) ASSERT_GE(event.frame, first) << break_s;
    EXPECT_EQ(viewers_of(run, 0, back_at, back_at + 2s), 4) << break_s;
  }
}

TEST(Sources, JoinersAreInTimeWhenTheLeaderRestartsBesideAStandbyWithNoSource) {
  const SimulatedRun run =
      run_pair({source("standby", "lost", 0),
                R"({"at_s": 24, "kind": "kill", "who": {"role": "encoder"}, "for_s": 2})"},
               joiners_at(25));
  EXPECT_EQ(run.failures(), "");
}

}  // namespace
}  // namespace holdfast
