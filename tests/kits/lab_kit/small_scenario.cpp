#include "kits/lab_kit/small_scenario.h"

#include <nlohmann/json.hpp>

namespace holdfast {

constexpr std::string_view kBase = R"({
  "name": "small", "seeds": [1], "duration_s": 20,
  "stream": {"width": 2560, "height": 1440, "fps": 30, "key_bytes": 240000, "floor_bytes": 150, "spread": 0.2,
             "kinds": {"steady": {"change_bytes": 5850, "carry": 0.25}, "still": {"change_bytes": 10, "carry": 0},
                       "flip": {"change_bytes": 90000, "carry": 1}},
             "phases": [{"kind": "steady", "frames": 600}]},
  "encoder_link": {"rtt_ms": 1, "mbps": 2000, "loss": {"model": "bernoulli", "pct": 0}},
  "sites": [
    {"name": "near", "relays": [0, 1], "core_rtt_ms": 1, "core_loss_pct": 0, "max_viewers": 40, "egress_mbps": 2000},
    {"name": "away", "relays": [2, 3], "core_rtt_ms": 5, "core_loss_pct": 0, "max_viewers": 40, "egress_mbps": 2000}],
  "links": {"plain": {
    "covered": true, "rtt_ms": 20, "jitter_ms": {"median": 0, "p99": 0, "max": 0},
    "down": {"mbps": 40, "queue_ms": 100, "loss": {"model": "bernoulli", "pct": 0}},
    "up": {"mbps": 10, "queue_ms": 100, "loss": {"model": "bernoulli", "pct": 0}}}},
  "cohorts": [{"name": "class", "link": "plain", "count": 10, "relays": [0, 3], "zipf": 0,
               "joins": [{"from_s": 3, "to_s": 4, "count": 10}]}],
  "events": [],
  "checks": {"key_free_s": [], "refusals": "none"}
})";

std::string small_scenario_text(std::string_view patch) {
  auto json = nlohmann::ordered_json::parse(kBase);
  json.merge_patch(nlohmann::ordered_json::parse(patch));
  return json.dump(1);
}

}  // namespace holdfast
