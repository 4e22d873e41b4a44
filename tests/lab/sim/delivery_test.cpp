// What each viewer is sent, by its own link and by the links of others.
#include <fmt/format.h>

#include "core/wire/frame.h"
#include "run.h"

namespace holdfast {
namespace {

Scenario named(std::string_view name) {
  return load_scenario(fmt::format(HOLDFAST_SOURCE_DIR "/scenarios/{}.json", name));
}

SimulatedRun at_round_trip(int milliseconds) {
  return SimulatedRun(
      small_scenario(fmt::format(R"({{"links": {{"plain": {{"rtt_ms": {}}}}}}})", milliseconds)));
}

TEST(Delivery, ShowsEveryFrameAtTheSameCostNearAndFar) {
  const SimulatedRun near = at_round_trip(8);
  const SimulatedRun far = at_round_trip(130);
  for (const SimulatedRun* run : {&near, &far}) {
    EXPECT_EQ(run->failures(), "");
    EXPECT_GT(*run->report.all.fps_min, 29.5);
  }
  EXPECT_LT(*far.report.all.bytes_ratio, 1.15 * *near.report.all.bytes_ratio);
}

TEST(OneFarViewer, ChangesNothingForTheOthers) {
  Scenario scenario = named("cases/one-far-viewer");
  const SimulatedRun with(scenario);
  scenario.cohorts.pop_back();
  const Figures without = SimulatedRun(scenario).report.all;
  const Figures& others = with.report.links.at("campus");
  EXPECT_GT(*others.fps_mean, 29.5);
  EXPECT_NEAR(*others.fps_mean, *without.fps_mean, 0.01 * *without.fps_mean);
  EXPECT_NEAR(*others.delay_ms.p50, *without.delay_ms.p50, 10);
  EXPECT_NEAR(*others.bytes_ratio, *without.bytes_ratio, 0.03 * *without.bytes_ratio);
}

// One viewer's downlink fails for 0.8 s, again and again.
SimulatedRun outages_at(int milliseconds) {
  return SimulatedRun(small_scenario(
      fmt::format(R"({{"duration_s": 60, "links": {{"plain": {{"rtt_ms": {}, "covered": false}}}},
      "cohorts": [{{"name": "class", "link": "plain", "count": 1, "relays": [0, 0], "joins": [{{"from_s": 3, "to_s": 4, "count": 1}}]}}],
      "events": [{{"at_s": 15, "kind": "outage", "who": {{"cohort": "class", "pick": 1}}, "for_s": 0.8, "direction": "down",
                   "repeat": {{"every_s": 5.1, "until_s": 55}}}}]}})",
                  milliseconds)));
}

TEST(AnAnchor, IsMadeForAFarMemberThatIsBehindAndNotForANearOne) {
  const auto anchors_confirmed = [](const SimulatedRun& run) {
    EXPECT_EQ(run.failures(), "");
    return std::ranges::count(run.events(EventKind::kConfirmed), FrameKind::kAnchor,
                              [](const StampedEvent& each) { return each.event.frame_kind; });
  };
  EXPECT_GE(anchors_confirmed(outages_at(280)), 4);
  EXPECT_EQ(anchors_confirmed(outages_at(120)), 0);
}

TEST(ACrowdedRadio, LowersTheFrameRateAndStaysLive) {
  const SimulatedRun run(named("cases/crowded-radio"));
  EXPECT_EQ(run.failures(), "");
  EXPECT_LT(*run.report.all.age_ms.p90, 1000);
  EXPECT_LT(*run.report.all.age_ms.p99, 2000);
  EXPECT_GT(*run.report.all.fps_min, 4);
}

TEST(ASharedRadio, BringsEverySlideWithinThePromise) {
  EXPECT_EQ(SimulatedRun(named("shared-lecture")).failures(), "");
}

// A few of its 60 dips may still end in a freeze. With a spare that sent at once, a dozen did.
TEST(ADeepQueue, IsNotFilledByTheSpare) {
  EXPECT_LT(*SimulatedRun(named("deep-queues")).report.all.net_gap_ms.max, 1000);
}

TEST(ALinkThatIsTooThin, CausesNoKeys) {
  Scenario scenario = named("satellite");
  scenario.checks.key_free = {{28, 70}};
  LinkSpec& thin = *std::ranges::find(scenario.links, "geostationary", &LinkSpec::name);
  thin.rtt_ms = {40, 40};
  thin.down.mbps = {2, 2};
  EXPECT_EQ(SimulatedRun(scenario).failures(), "");
}

TEST(ALinkThatIsTooLong, CostsNoOtherViewerAKey) {
  Scenario scenario = named("satellite");
  scenario.checks.key_free = {{28, 70}};
  const SimulatedRun run(scenario);
  EXPECT_EQ(run.report.key_bytes_to_members, 0U);
  // The rule of their spacing, which must hold, is the ceiling.
  const KnownIssue issue("keys-for-a-far-viewer", R"(key_frames\.key_free)");
  run.expect_all_checks();
}

}  // namespace
}  // namespace holdfast
