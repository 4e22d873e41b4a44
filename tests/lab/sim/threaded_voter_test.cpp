#include "run.h"

namespace holdfast {
namespace {

// Were its threads counted, it alone would be most of the fleet, and the standby would wait for seconds.
TEST(ARelayOfManyThreads, CountsAsOneWhenItIsLostWithTheLeader) {
  const SimulatedRun run(small_scenario(R"({"encoders": 2,
    "stream": {"key_bytes": 24000, "kinds": {"steady": {"change_bytes": 1200}}},
    "sites": [{"name": "large", "relays": [0, 0], "core_rtt_ms": 1, "core_loss_pct": 0, "max_viewers": 32,
               "egress_mbps": 2000, "threads": 8},
              {"name": "near", "relays": [1, 2], "core_rtt_ms": 1, "core_loss_pct": 0, "max_viewers": 32,
               "egress_mbps": 2000}],
    "cohorts": [{"name": "class", "link": "plain", "count": 24, "relays": [0, 0],
                 "joins": [{"from_s": 3, "to_s": 5, "count": 24}]}],
    "events": [{"at_s": 10, "kind": "kill", "who": {"relay_ids": [0]}, "for_s": 8},
               {"at_s": 10, "kind": "kill", "who": {"role": "encoder"}, "for_s": 8}]})"));
  run.expect_all_checks();
  const auto promoted = run.events(EventKind::kPromoted);
  EXPECT_TRUE(std::ranges::any_of(promoted, [](const auto& each) { return each.event.count >= 4; }));
  const auto led = run.events(EventKind::kLed);
  ASSERT_EQ(led.size(), 2U);
  EXPECT_LE(led.back().at, 10200ms);
}

}  // namespace
}  // namespace holdfast
