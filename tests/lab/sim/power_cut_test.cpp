// Viewers find whichever relays are left or come back, and their seats wait for them.
#include <fmt/format.h>

#include "run.h"

namespace holdfast {
namespace {

// Forty relays, any one of which could seat the class. Both encoders are down from 14 s to 34 s.
SimulatedRun power_cut(std::string_view relay_events, std::uint64_t seed) {
  return SimulatedRun(small_scenario(fmt::format(R"({{"duration_s": 56, "encoders": 2,
      "stream": {{"key_bytes": 24000, "kinds": {{"steady": {{"change_bytes": 600}}}}}},
      "sites": [{{"name": "near", "relays": [0, 19], "core_rtt_ms": 1, "core_loss_pct": 0, "max_viewers": 60, "egress_mbps": 2000}},
                {{"name": "away", "relays": [20, 39], "core_rtt_ms": 5, "core_loss_pct": 0, "max_viewers": 60, "egress_mbps": 2000}}],
      "cohorts": [{{"name": "class", "link": "plain", "count": 50, "relays": [0, 39], "joins": [{{"from_s": 3, "to_s": 4, "count": 50}}]}}],
      "events": [{}, {{"at_s": 14, "kind": "kill", "who": {{"role": "standby"}}, "for_s": 20}},
                 {{"at_s": 14, "kind": "kill", "who": {{"role": "encoder"}}, "for_s": 20}}],
      "checks": {{"min_admitted": [{{"at_s": 50, "count": 50}}]}}}})",
                                                 relay_events)),
                      seed);
}

TEST(APowerCut, LeavesNobodyStuckIfOnlyThreeRelaysComeBack) {
  std::string lost = "0";
  for (int relay = 1; relay < 40; ++relay) {
    if (relay != 1 && relay != 2 && relay != 29) lost += fmt::format(", {}", relay);
  }
  const SimulatedRun run = power_cut(
      fmt::format(R"({{"at_s": 14, "kind": "kill", "who": {{"relay_ids": [1, 2, 29]}}, "for_s": 20}},
      {{"at_s": 14, "kind": "kill", "who": {{"relay_ids": [{}]}}, "for_s": null}})",
                  lost),
      1);
  run.expect_all_checks();
}

TEST(APowerCut, LeavesNobodyStuckIfTheRelaysBootOverAMinute) {
  const SimulatedRun run =
      power_cut(R"({"at_s": 14, "kind": "kill", "who": {"site": "near"}, "for_s": [20, 80]},
      {"at_s": 14, "kind": "kill", "who": {"site": "away"}, "for_s": [20, 80]})",
                1);
  run.expect_all_checks();
}

// Twelve far watchers with no UDP, and twelve near students who come later and ask often.
SimulatedRun far_class(std::string_view sites, std::string_view homes, double late_s, std::string_view events,
                       std::uint64_t seed) {
  return SimulatedRun(small_scenario(fmt::format(R"({{"duration_s": 36,
      "stream": {{"key_bytes": 24000, "kinds": {{"steady": {{"change_bytes": 600}}}}}},
      "links": {{"far": {{"covered": true, "rtt_ms": 160, "udp_blocked": true, "jitter_ms": {{"median": 0, "p99": 0, "max": 0}},
        "down": {{"mbps": 40, "queue_ms": 100, "loss": {{"model": "bernoulli", "pct": 0}}}},
        "up": {{"mbps": 10, "queue_ms": 100, "loss": {{"model": "bernoulli", "pct": 0}}}}}}}},
      "sites": [{0}],
      "cohorts": [{{"name": "class", "link": "far", "count": 12, "relays": [0, 2], "joins": [{{"from_s": 3, "to_s": 4, "count": 12}}]}},
                  {{"name": "late", "link": "plain", "count": 12, "relays": {1}, "retry_ms": [200, 400],
                    "joins": [{{"from_s": {2}, "to_s": {2}, "count": 12}}]}}],
      "events": [{3}], "checks": {{"refusals": "required"}}}})",
                                                 sites, homes, late_s, events)),
                      seed);
}

TEST(AFarClass, KeepsItsSeatsWhenEveryServerRestarts) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    const SimulatedRun run = far_class(
        R"({"name": "near", "relays": [0, 2], "core_rtt_ms": 1, "core_loss_pct": 0, "max_viewers": 4, "egress_mbps": 2000})",
        "[0, 2]", 8,
        R"({"at_s": 12, "kind": "kill", "who": {"site": "near"}, "for_s": 9},
           {"at_s": 12, "kind": "kill", "who": {"role": "encoder"}, "for_s": 8})",
        seed);
    EXPECT_EQ(run.report.violations(Check::kSeats), 0) << seed << run.failures();
  }
}

// The two relays that are left start so late that no watcher has them as its spares.
TEST(AFarClass, KeepsItsSeatsWhenAllItsRelaysAreLostForGood) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    const SimulatedRun run = far_class(
        R"({"name": "near", "relays": [0, 4], "core_rtt_ms": 1, "core_loss_pct": 0, "max_viewers": 6, "egress_mbps": 2000})",
        "[3, 4]", 20.7,
        R"({"at_s": 0.1, "kind": "kill", "who": {"relay_ids": [3, 4]}, "for_s": 7},
           {"at_s": 20, "kind": "kill", "who": {"relay_ids": [0, 1, 2]}, "for_s": null})",
        seed);
    EXPECT_EQ(run.report.violations(Check::kSeats), 0) << seed << run.failures();
  }
}

}  // namespace
}  // namespace holdfast
