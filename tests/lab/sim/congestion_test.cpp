// Links that are nearly full, or too thin.
#include "run.h"

namespace holdfast {
namespace {

Scenario load_case(const std::string& name, double seconds) {
  Scenario scenario = load_scenario(HOLDFAST_SOURCE_DIR "/scenarios/cases/" + name + ".json");
  scenario.duration_s = seconds;
  return scenario;
}

// Forty relays take about 90 Mbit/s.
class ThinEncoderLink : public testing::TestWithParam<int> {};

TEST_P(ThinEncoderLink, CarriesEveryFrameAndEveryJoin) {
  Scenario scenario = load_case("thin-encoder-link", 40);
  scenario.encoder_link.mbps = {1.0 * GetParam(), 1.0 * GetParam()};
  const SimulatedRun run(scenario);
  EXPECT_EQ(run.failures(), "");
  EXPECT_EQ(run.report.all.freezes, 0);
  EXPECT_GT(*run.report.all.fps_min, 29.5);
}

INSTANTIATE_TEST_SUITE_P(Mbps, ThinEncoderLink, testing::Values(50, 170));

TEST(ALinkThatDipsOrBloats, HasItsPictureBackWithinHalfASecond) {
  const SimulatedRun run(load_scenario(HOLDFAST_SOURCE_DIR "/scenarios/dips.json"), 201);
  EXPECT_EQ(run.failures(), "");
  EXPECT_LE(run.report.all.net_gap_ms.max, 500);
}

TEST(Reordering, IsNotTakenForCongestion) {
  const SimulatedRun run(small_scenario(R"({"links": {"plain": {"reorder": {"pct": 50, "ms": 30}}}})"));
  EXPECT_EQ(run.failures(), "");
  EXPECT_GT(*run.report.all.fps_min, 28);
}

// Relay 0 has 32 viewers when its link falls to `mbps` at 10 s, and four more ask it later.
Scenario with_slow_relay(double mbps, double for_s, double duration_s) {
  Scenario scenario = small_scenario(R"({
    "cohorts": [{"name": "class", "link": "plain", "count": 36, "relays": [0, 0],
                 "joins": [{"from_s": 3, "to_s": 6, "count": 32}, {"from_s": 12, "to_s": 20, "count": 4}]}],
    "events": [{"at_s": 10, "kind": "degrade", "who": {"relay_ids": [0]}, "for_s": 1, "loss_pct": 0}]})");
  scenario.duration_s = duration_s;
  // No file can ask for this, since a trial could not do it.
  FaultSpec& fault = scenario.events.front();
  fault.kind = Disruption::kRate;
  fault.mbps = mbps;
  fault.for_s = for_s;
  return scenario;
}

std::ptrdiff_t admitted_at_relay_0(const SimulatedRun& run, TrueTime from, TrueTime until) {
  std::ptrdiff_t count = 0;
  for (const StoredLog& log : run.records.logs) {
    if (log.owner.role != NodeRole::kRelay || log.owner.relay != RelayId{0}) continue;
    EventReader reader(log);
    for (StampedEvent each; reader.next(each);)
      count += each.event.kind == EventKind::kAdmitted && each.at >= from && each.at < until ? 1 : 0;
  }
  return count;
}

// Of the viewers that were watching before `from`, in any whole second.
int least_fps(const SimulatedRun& run, int from_s, int until_s) {
  std::map<ViewerId, std::map<std::int64_t, int>> shown;
  for (const auto& [at, event] : run.events(EventKind::kDisplayed)) ++shown[event.viewer][at / 1s];
  int least = INT_MAX;
  for (auto& [viewer, in_second] : shown) {
    if (in_second.begin()->first >= from_s) continue;
    for (int second = from_s; second < until_s; ++second) least = std::min(least, in_second[second]);
  }
  return least;
}

class ARelaysSlowLink : public testing::TestWithParam<int> {};

TEST_P(ARelaysSlowLink, SendsItsViewersElsewhereAndAdmitsNone) {
  const SimulatedRun run(with_slow_relay(GetParam(), 20, 30));
  EXPECT_EQ(run.failures(), "");
  EXPECT_GE(least_fps(run, 12, 29), 28);
  EXPECT_EQ(admitted_at_relay_0(run, 11s, 30s), 0);
}

// Those viewers take about 65 Mbit/s.
INSTANTIATE_TEST_SUITE_P(Mbps, ARelaysSlowLink, testing::Values(5, 25, 55));

// What it sends to the relays below it shares that link, and is lost there too.
TEST(AHubsSlowLink, SendsItsViewersElsewhereAndAdmitsNone) {
  Scenario scenario = with_slow_relay(25, 20, 30);
  scenario.sites.resize(1);
  scenario.sites.front().relays = {0, 99};
  const SimulatedRun run(scenario);
  ASSERT_GE(std::ranges::count_if(run.events(EventKind::kAttached),
                                  [](const StampedEvent& each) { return each.event.relay == RelayId{0}; }),
            3)
      << "it is no hub";
  EXPECT_EQ(run.failures(), "");
  EXPECT_GE(least_fps(run, 12, 29), 28);
  EXPECT_EQ(admitted_at_relay_0(run, 11s, 30s), 0);
}

TEST(ALoneRelaysSlowLink, KeepsItsViewersAndRefusesNewcomers) {
  Scenario scenario = with_slow_relay(40, 20, 30);
  scenario.sites.resize(1);
  scenario.sites.front().relays = {0, 0};
  scenario.checks.refusals = ChecksSpec::Refusals::kRequired;
  const SimulatedRun run(scenario);
  EXPECT_EQ(run.failures(), "");
  EXPECT_EQ(admitted_at_relay_0(run, 11s, 30s), 0);
  EXPECT_GE(least_fps(run, 12, 29), 3);
  const KnownIssue issue("slow-relay-link", "least_fps");
  EXPECT_GE(least_fps(run, 12, 29), 20);
}

TEST(ARelaysLinkThatIsQuickAgain, HasItsViewersBack) {
  const SimulatedRun run(with_slow_relay(25, 5, 150));
  EXPECT_EQ(run.failures(), "");
  EXPECT_GE(least_fps(run, 12, 149), 28);
  EXPECT_GE(admitted_at_relay_0(run, 15s, 150s), 30);
}

TEST(AJamOfAMoment, CostsALoneRelayNoSeatsOnceItIsOver) {
  Scenario scenario = with_slow_relay(25, 0.7, 24);
  scenario.sites.resize(1);
  scenario.sites.front().relays = {0, 0};
  const SimulatedRun run(scenario);
  EXPECT_GE(admitted_at_relay_0(run, 12s, 24s), 4);
}

TEST(ALinkThatStaysSlow, CostsLittleEachTimeThatItIsTriedAgain) {
  const SimulatedRun run(with_slow_relay(25, 130, 130));
  EXPECT_EQ(run.failures(), "");
  EXPECT_GT(admitted_at_relay_0(run, 70s, 130s), 0);
  EXPECT_GE(least_fps(run, 12, 129), 28);
}

TEST(ALinkThatStaysSlow, IsGivenUpAtTheFirstQueueOfATry) {
  const SimulatedRun run(with_slow_relay(15, 130, 130), 15);
  EXPECT_LE(admitted_at_relay_0(run, 70s, 130s), 20);
  EXPECT_GE(least_fps(run, 14, 129), 28);
}

// The seats see just what they would see of the relay's own link.
TEST(ABuildingsFullLink, CostsItsRelayNoSeats) {
  const SimulatedRun run(small_scenario(R"({
    "cohorts": [{"name": "class", "link": "plain", "count": 32, "relays": [0, 0],
                 "shared": {"size": 32, "mbps": 1000, "queue_ms": 50},
                 "joins": [{"from_s": 3, "to_s": 6, "count": 32}]},
                {"name": "late", "link": "plain", "count": 4, "relays": [0, 0],
                 "joins": [{"from_s": 16, "to_s": 17, "count": 4}]}],
    "events": [{"at_s": 10, "kind": "rate", "who": {"cohort": "class", "pick_groups": 1}, "for_s": 3, "mbps": 50}]})"));
  EXPECT_THAT(run.events(EventKind::kRedirected), testing::IsEmpty());
  EXPECT_GE(admitted_at_relay_0(run, 16s, 20s), 4);
  run.expect_all_checks();
}

// The gate holds frames back from them, on links that lose nothing and have no queue.
TEST(FarViewers, CostTheirRelayNoSeats) {
  for (const double round_trip : {360, 400, 440}) {
    Scenario scenario = small_scenario(R"({"duration_s": 24,
      "links": {"far": {"covered": false, "rtt_ms": )" +
                                       std::to_string(round_trip) + R"(,
        "jitter_ms": {"median": 0, "p99": 0, "max": 0},
        "down": {"mbps": 100, "queue_ms": 100, "loss": {"model": "bernoulli", "pct": 0}},
        "up": {"mbps": 100, "queue_ms": 100, "loss": {"model": "bernoulli", "pct": 0}}}},
      "cohorts": [{"name": "far", "link": "far", "count": 6, "relays": [0, 0],
                   "joins": [{"from_s": 3, "to_s": 4, "count": 6}]},
                  {"name": "campus", "link": "plain", "count": 10, "relays": [0, 0],
                   "joins": [{"from_s": 19, "to_s": 20, "count": 10}]}]})");
    scenario.sites.resize(1);
    scenario.sites.front().relays = {0, 0};
    EXPECT_EQ(admitted_at_relay_0(SimulatedRun(scenario), 19s, 22s), 10) << round_trip;
  }
}

// Its messages to its parent are then as late as in a queue, while its viewers meet one of their own.
TEST(ALongerRouteToTheParent, CostsARelayNoSeats) {
  Scenario scenario = small_scenario(R"({
    "cohorts": [{"name": "class", "link": "plain", "count": 32, "relays": [0, 0],
                 "shared": {"size": 32, "mbps": 80, "queue_ms": 50},
                 "joins": [{"from_s": 3, "to_s": 6, "count": 32}]},
                {"name": "late", "link": "plain", "count": 4, "relays": [0, 0],
                 "joins": [{"from_s": 17, "to_s": 18, "count": 4}]}],
    "events": [{"at_s": 10, "kind": "degrade", "who": {"relay_ids": [0]}, "for_s": 6, "loss_pct": 0, "delay_ms": 20}]})");
  scenario.sites.resize(1);
  scenario.sites.front().relays = {0, 0};
  const SimulatedRun run(scenario);
  EXPECT_EQ(admitted_at_relay_0(run, 17s, 20s), 4);
  run.expect_all_checks();
}

// The bytes that it is sent, over a loss-free stream's.
double crowded(const std::string& name, std::uint64_t seed) {
  const SimulatedRun run(load_scenario(HOLDFAST_SOURCE_DIR "/tests/lab/sim/found/" + name + ".json"), seed);
  EXPECT_EQ(describe_failures(run.report, true), "") << seed;
  return *run.report.all.bytes_ratio;
}

double worst_of_three(const std::string& name) {
  return std::max({crowded(name, 82), crowded(name, 83), crowded(name, 84)});
}

TEST(AnOverloadedPolicer, IsNotFloodedAfterEachCut) {
  const double first = crowded("class_behind_a_policer", 81);
  EXPECT_LT(first, 2.15);
  const double worst = std::max(first, worst_of_three("class_behind_a_policer"));
  EXPECT_LT(worst, 2.15);
  const KnownIssue issue("crowded-building", "worst", KnownIssue::kSometimes);
  EXPECT_LT(worst, 1.9);
}

TEST(AnOverloadedLink, IsNotFloodedByNewSeatsOnTcp) {
  const double first = crowded("class_on_tcp_behind_a_full_link", 81);
  EXPECT_LT(first, 2.1);
  const double worst = std::max(first, worst_of_three("class_on_tcp_behind_a_full_link"));
  EXPECT_LT(worst, 2.15);
  const KnownIssue issue("crowded-building", "worst", KnownIssue::kSometimes);
  EXPECT_LT(worst, 1.9);
}

Report behind_uplink(double mbps) {
  Scenario scenario = load_case("shared-uplink", 90);
  scenario.cohorts.front().shared->mbps = {mbps, mbps};
  return simulate_and_check(scenario, 1, {.threads = 1});
}

TEST(ABuildingsUplink, IsSentLittleMoreThanAFreeLinkAndNeverFreezes) {
  const Report free = behind_uplink(20'000);
  const Report shared = behind_uplink(520);
  EXPECT_EQ(describe_failures(shared, false), "");
  EXPECT_LT(*shared.all.bytes_ratio, 1.05 * *free.all.bytes_ratio);
  EXPECT_GT(*shared.all.fps_min, 29);
  EXPECT_EQ(shared.all.freezes, 0);
}

TEST(ABuildingsUplink, WithAFifthToSpareNeverFreezes) {
  const Report shared = behind_uplink(450);
  EXPECT_EQ(describe_failures(shared, false), "");
  EXPECT_LT(shared.all.freezes, 240);
  const KnownIssue issue("crowded-building", "freezes", KnownIssue::kSometimes);
  EXPECT_EQ(shared.all.freezes, 0);
}

// The link is back at 32 s. Every viewer then needs a key to be a member again, and those alone fill it
// for 2.3 s.
TEST(ABuildingThatReturns, GoesOnFromItsKeys) {
  const SimulatedRun run(load_case("building-returns", 45));
  EXPECT_EQ(run.failures(), "");
  std::map<ViewerId, TrueTime> live_at;
  for (const auto& [at, event] : run.events(EventKind::kDisplayed)) {
    if (at > 32s && at - capture_of(event.frame) * Duration{1s} / 30 < 1s) live_at.emplace(event.viewer, at);
  }
  EXPECT_EQ(live_at.size(), 200);
  for (const auto& [viewer, at] : live_at) EXPECT_LT(at, 37s);
}

}  // namespace
}  // namespace holdfast
