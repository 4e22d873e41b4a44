// Fleets whose sites are far apart.
#include "run.h"

namespace holdfast {
namespace {

// The spare's first answer comes after the viewer has asked again, which once left it looking near. Its relay
// then took the real round trip for a jam, and sent nothing for 1.5 s.
TEST(Regions, ASpareInAnotherRegionTakesOver) {
  const SimulatedRun run(small_scenario(R"({
    "sites": [{"name": "here", "relays": [0, 0], "core_rtt_ms": 1, "core_loss_pct": 0, "max_viewers": 20, "egress_mbps": 1000},
              {"name": "there", "relays": [1, 1], "core_rtt_ms": 180, "core_loss_pct": 0, "max_viewers": 20, "egress_mbps": 1000}],
    "links": {"plain": {"rtt_ms": 10}},
    "cohorts": [{"name": "class", "link": "plain", "count": 8, "relays": [0, 0], "joins": [{"from_s": 3, "to_s": 4, "count": 8}]}],
    "events": [{"at_s": 8, "kind": "kill", "who": {"relay_ids": [0]}, "for_s": null}]})"));
  EXPECT_EQ(run.failures(), "");
  EXPECT_LT(run.report.all.raw_gap_ms.max, 500);
}

// The relay and its only near spare die together, so a far one is dialed and asked at once.
TEST(Regions, ARelayInAnotherRegionServesAsSoonAsItIsReached) {
  const SimulatedRun run(small_scenario(R"({
    "sites": [{"name": "here", "relays": [0, 1], "core_rtt_ms": 1, "core_loss_pct": 0, "max_viewers": 20, "egress_mbps": 1000},
              {"name": "there", "relays": [2, 2], "core_rtt_ms": 180, "core_loss_pct": 0, "max_viewers": 20, "egress_mbps": 1000}],
    "links": {"plain": {"rtt_ms": 10}},
    "cohorts": [{"name": "class", "link": "plain", "count": 8, "relays": [0, 1], "joins": [{"from_s": 3, "to_s": 4, "count": 8}]}],
    "events": [{"at_s": 8, "kind": "kill", "who": {"site": "here"}, "for_s": null}]})"));
  EXPECT_EQ(run.failures(), "");
}

TEST(Regions, AViewerThatFailedOverToAFarOneComesBack) {
  const SimulatedRun run(small_scenario(R"({
    "duration_s": 30,
    "sites": [{"name": "here", "relays": [0, 1], "core_rtt_ms": 1, "core_loss_pct": 0, "max_viewers": 20, "egress_mbps": 1000},
              {"name": "there", "relays": [2, 5], "core_rtt_ms": 180, "core_loss_pct": 0, "max_viewers": 20, "egress_mbps": 1000}],
    "links": {"plain": {"rtt_ms": 10}},
    "cohorts": [{"name": "class", "link": "plain", "count": 8, "relays": [0, 1], "joins": [{"from_s": 3, "to_s": 4, "count": 8}]}],
    "events": [{"at_s": 8, "kind": "kill", "who": {"site": "here"}, "for_s": 6}]})"));
  EXPECT_EQ(run.failures(), "");
  const auto shown = run.events(EventKind::kDisplayed);
  const auto from_afar = [](const auto& each) { return raw(each.event.relay) >= 2; };
  const auto last = std::find_if(shown.rbegin(), shown.rend(), from_afar);
  ASSERT_NE(last, shown.rend());
  EXPECT_GT(shown.back().at - last->at, 6s);
}

TEST(Regions, ASplitCostsThoseWhoCanReachTheLeadersSiteNoFreeze) {
  const SimulatedRun run(load_scenario(HOLDFAST_SOURCE_DIR "/scenarios/cases/empty-site-wins.json"), 1);
  EXPECT_EQ(run.failures(), "");
  EXPECT_LT(run.report.all.raw_gap_ms.max, 500);
}

}  // namespace
}  // namespace holdfast
