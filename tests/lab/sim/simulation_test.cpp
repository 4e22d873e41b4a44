#include "kits/known_kit/known_issue.h"
#include "run.h"

namespace holdfast {
namespace {

// Each kind of event, a shared link, a slow decoder, breaks, leavers and TCP.
constexpr const char* kEverything = R"({
  "links": {"plain": {"rtt_ms": [1, 60], "jitter_ms": {"median": 2, "p99": 15, "max": 30}, "duplicate_pct": 1,
                      "down": {"loss": {"pct": 3}}, "breaks": [{"every_s": 7, "ms": 80, "effect": "hold"}]},
            "tcp": {"covered": false, "udp_blocked": true, "rtt_ms": 30, "jitter_ms": {"median": 0, "p99": 0, "max": 0},
                    "down": {"mbps": 40, "queue_ms": 100, "loss": {"model": "bernoulli", "pct": 1}},
                    "up": {"mbps": 10, "queue_ms": 100, "loss": {"model": "bernoulli", "pct": 1}}}},
  "cohorts": [
    {"name": "class", "link": "plain", "count": 16, "relays": [0, 3], "joins": [{"from_s": 1, "to_s": 4, "count": 16}],
     "leaves": [{"from_s": 12, "to_s": 16, "count": 4, "silent_pct": 50}]},
    {"name": "hall", "link": "plain", "count": 4, "relays": [0, 3], "joins": [{"from_s": 1, "to_s": 4, "count": 4}],
     "shared": {"size": 2, "mbps": 60, "queue_ms": 100}},
    {"name": "office", "link": "tcp", "count": 2, "relays": [0, 3], "joins": [{"from_s": 1, "to_s": 4, "count": 2}],
     "decode_fps": 12}],
  "events": [
    {"at_s": 6, "kind": "outage", "who": {"cohort": "class", "pick": 1}, "for_s": 0.4, "direction": "up"},
    {"at_s": 6, "kind": "rate", "who": {"cohort": "hall", "pick_groups": 1}, "for_s": 3, "mbps": 40},
    {"at_s": 6, "kind": "bloat", "who": {"cohort": "class", "pick": 1}, "for_s": 5, "direction": "down", "delay_ms": 900},
    {"at_s": 6, "kind": "stall", "who": {"cohort": "class", "pick": 1}, "for_s": 2},
    {"at_s": 6, "kind": "hide", "who": {"cohort": "class", "pick": 1}, "for_s": 3},
    {"at_s": 6, "kind": "decoder_reset", "who": {"cohort": "class", "pick": 1}},
    {"at_s": 6, "kind": "reload", "who": {"cohort": "class", "pick": 1}},
    {"at_s": 6, "kind": "sleep", "who": {"cohort": "class", "pick": 1}, "for_s": 3},
    {"at_s": 8, "kind": "rebind", "who": {"cohort": "office", "pick": 1}},
    {"at_s": 7, "kind": "kill", "who": {"relay_ids": [0]}, "for_s": 1, "state": "wiped", "after_key_ms": 0},
    {"at_s": 7, "kind": "clock", "who": {"role": "encoder"}, "step_ms": -5000, "drift_ppm": 500},
    {"at_s": 8, "kind": "degrade", "who": {"relay_ids": [1]}, "for_s": 2, "loss_pct": 10, "delay_ms": 30},
    {"at_s": 8, "kind": "replay", "who": {"role": "encoder"}, "for_s": 2, "direction": "both", "delay_ms": 3000},
    {"at_s": 11, "kind": "pause", "who": {"relays": [0, 3], "pick": 1}, "for_s": 0.5},
    {"at_s": 12, "kind": "partition", "who": {"site": "away"}, "for_s": 2, "peer": {"role": "other_servers"},
     "direction": "out", "effect": "hold"}]})";

std::vector<Bytes> bytes_of(const Records& records) {
  std::vector<Bytes> blocks;
  for (const StoredLog& log : records.logs) {
    for (const ByteView block : log.blocks) blocks.emplace_back(block.begin(), block.end());
  }
  return blocks;
}

TEST(Simulation, OneSeedGivesTheSameRecordsOnAnyNumberOfThreads) {
  const Scenario scenario = small_scenario(kEverything);
  const SimulatedRun alone(scenario, 1, {.threads = 1});
  EXPECT_EQ(describe_failures(alone.report, true), "");
  EXPECT_GT(alone.report.links.at("tcp").frames_displayed, 100);
  EXPECT_TRUE(bytes_of(alone.records) == bytes_of(SimulatedRun(scenario, 1, {.threads = 3}).records));
  EXPECT_FALSE(bytes_of(alone.records) == bytes_of(SimulatedRun(scenario, 2).records));
}

TEST(Simulation, AnOutageDropsWhatIsAlreadyInTheLink) {
  const SimulatedRun run(small_scenario(R"({"duration_s": 12,
      "cohorts": [{"name": "one", "link": "plain", "count": 1, "relays": [0, 0], "joins": [{"from_s": 1, "to_s": 1, "count": 1}]}],
      "events": [{"at_s": 10, "kind": "outage", "who": {"cohort": "one", "pick": 1}, "for_s": 1}],
      "links": {"plain": {"jitter_ms": {"median": 150, "p99": 150, "max": 150}}}})"));
  for (const EventKind kind : {EventKind::kConfirmed, EventKind::kHeard}) {
    const auto count_between = [&](TrueTime from, TrueTime until) {
      return std::ranges::count_if(run.events(kind),
                                   [&](const auto& each) { return from < each.at && each.at < until; });
    };
    EXPECT_GT(count_between(9s, 10s), 0);
    EXPECT_EQ(count_between(10020ms, 11s), 0);
  }
}

TEST(Simulation, RealQuicIsRepeatableToo) {
  const Scenario scenario =
      small_scenario(R"({"duration_s": 8, "links": {"plain": {"down": {"loss": {"pct": 5}}}}})");
  const SimulatedRun first(scenario, 1, {.real_quic = true});
  EXPECT_EQ(first.failures(), "");
  EXPECT_TRUE(bytes_of(first.records) == bytes_of(SimulatedRun(scenario, 1, {.real_quic = true}).records));
}

TEST(Simulation, TheModelOfQuicCostsWhatNgtcp2Does) {
  const Scenario scenario =
      small_scenario(R"({"links": {"plain": {"down": {"loss": {"pct": 3}}, "up": {"loss": {"pct": 3}}}}})");
  const Figures model = SimulatedRun(scenario).report.all;
  const Figures real = SimulatedRun(scenario, 1, {.real_quic = true}).report.all;
  EXPECT_NEAR(*model.bytes_ratio / *real.bytes_ratio, 1, 0.05);
  EXPECT_NEAR(*model.delay_ms.p50 / *real.delay_ms.p50, 1, 0.1);
}

TEST(Simulation, TheModelOfQuicIsNoKinderToAChangeOfAddress) {
  const Scenario scenario = small_scenario(R"({"duration_s": 120,
      "links": {"plain": {"rtt_ms": 140, "jitter_ms": {"median": 3, "p99": 15, "max": 30},
                          "down": {"mbps": 20, "loss": {"pct": 8}}, "up": {"mbps": 5, "loss": {"pct": 8}}}},
      "events": [{"at_s": 8, "kind": "rebind", "who": {"cohort": "class", "pick": 10},
                  "repeat": {"every_s": 3.1, "until_s": 118}}]})");
  const Figures model = SimulatedRun(scenario).report.all;
  const Figures real = SimulatedRun(scenario, 1, {.real_quic = true}).report.all;
  EXPECT_GT(real.freezes, 0);
  EXPECT_GE(3 * model.freezes, 2 * real.freezes);
  const KnownIssue issue("freezes-at-a-new-address", "model.freezes", KnownIssue::kSometimes);
  EXPECT_GE(model.freezes, real.freezes);
}

TEST(Simulation, AHandshakeTakesTwoRoundTrips) {
  const SimulatedRun run(small_scenario(R"({"duration_s": 6, "links": {"plain": {"rtt_ms": 80}}})"));
  const TrueTime asked = run.events(EventKind::kAsked).at(0).at;
  const Duration wait = run.events(EventKind::kAdmitted).at(0).at - asked;
  EXPECT_GT(wait, 200ms);
  EXPECT_LT(wait, 210ms);
}

TEST(Simulation, ADeadOrPausedServerRecordsNothing) {
  const SimulatedRun run(small_scenario(R"({"events": [
      {"at_s": 6, "kind": "pause", "who": {"role": "encoder"}, "for_s": 1},
      {"at_s": 9, "kind": "kill", "who": {"role": "encoder"}, "for_s": 1, "state": "kept"}]})"));
  const auto made = run.events(EventKind::kMade);
  for (const StampedEvent& frame : made) {
    EXPECT_FALSE((frame.at >= 6s && frame.at < 7s) || (frame.at >= 9s && frame.at < 10s));
  }
  EXPECT_LT(term_of(made.at(0).event.frame), term_of(made.back().event.frame));
  EXPECT_EQ(run.failures(), "");
}

TEST(Simulation, TheReportDoesNotDependOnTheShards) {
  const SimulatedRun run(small_scenario(kEverything));
  const auto text_of = [](const Report& report) {
    std::ostringstream out;
    print_report(report, out, true);
    return out.str();
  };
  for (const std::size_t steps : {1, 10'000}) {
    EXPECT_EQ(text_of(check_records(run.records, {.steps_in_a_shard = steps})), text_of(run.report));
  }
}

TEST(Simulation, RefusesWhatItCannotHold) {
  const Scenario crowd =
      small_scenario(R"({"duration_s": 86400, "cohorts": [{"name": "class", "link": "plain",
      "count": 1000000, "relays": [0, 3], "joins": [{"from_s": 3, "to_s": 4, "count": 1000000}]}]})");
  using testing::StartsWith;
  using testing::ThrowsMessage;
  EXPECT_THAT([&] { simulate_and_check(crowd, 1); },
              ThrowsMessage<std::runtime_error>(StartsWith("duration_s")));
  EXPECT_THAT([&] { simulate_and_check(crowd, 1, {.real_quic = true}); },
              ThrowsMessage<std::runtime_error>(StartsWith("--quic")));
}

class LectureSmall : public testing::TestWithParam<std::uint64_t> {};

TEST_P(LectureSmall, HoldsAllTenChecks) {
  const SimulatedRun run(load_scenario(HOLDFAST_SOURCE_DIR "/scenarios/lecture-small.json"), GetParam());
  EXPECT_EQ(run.failures(), "");
  EXPECT_EQ(run.report.all.join_ms.samples, 100);
}

INSTANTIATE_TEST_SUITE_P(Seed, LectureSmall, testing::Values(1, 2, 3));

class SearchSeeds : public testing::TestWithParam<std::uint64_t> {};

TEST_P(SearchSeeds, BreakNoSafetyCheck) {
  std::ostringstream out;
  EXPECT_EQ(search_for_faults({.first_seed = GetParam(), .seeds = 10, .safety_only = true}, out), 0)
      << out.str();
}

INSTANTIATE_TEST_SUITE_P(From, SearchSeeds, testing::Values(1, 11, 21, 31));

class WideSearchSeeds : public SearchSeeds {};

TEST_P(WideSearchSeeds, BreakNoSafetyCheck) {
  std::ostringstream out;
  EXPECT_EQ(
      search_for_faults({.first_seed = GetParam(), .seeds = 10, .safety_only = true, .wide = true}, out), 0)
      << out.str();
}

INSTANTIATE_TEST_SUITE_P(From, WideSearchSeeds, testing::Values(1, 11));

}  // namespace
}  // namespace holdfast
