#include "lab/search/one_fault.h"

#include <fmt/format.h>

#include <array>

namespace holdfast::inline lab::search {
namespace {

struct Kind {
  std::string_view name;
  int encoders;
  Range for_s;  // a process that is killed is down as long as under the packaged units
  const char* events;
};

constexpr const char* kLeaderCrash = R"([{"kind": "kill", "who": {"role": "encoder"}, "state": "wiped"}])";

constexpr std::array<Kind, 9> kKinds{{
    {"relay-crash", 2, {1, 6}, R"([{"kind": "kill", "who": {"relay_ids": [1]}, "state": "wiped"}])"},
    {"relay-pause", 2, {0.1, 4}, R"([{"kind": "pause", "who": {"relay_ids": [1]}}])"},
    {"relay-cut", 2, {0.1, 4}, R"([
        {"kind": "partition", "who": {"relay_ids": [1]}, "peer": {"role": "other_servers"}}])"},
    {"leader-crash", 2, {1, 6}, kLeaderCrash},
    {"leader-pause", 2, {0.1, 4}, R"([{"kind": "pause", "who": {"role": "encoder"}}])"},
    {"lone-crash", 1, {1, 6}, kLeaderCrash},
    {"viewer-outage", 2, {0.1, 10}, R"([
        {"kind": "outage", "who": {"cohort": "campus", "pick": 2}, "direction": "both"},
        {"kind": "outage", "who": {"cohort": "far", "pick": 2}, "direction": "both"}])"},
    {"viewer-sleep", 2, {1, 10}, R"([
        {"kind": "sleep", "who": {"cohort": "campus", "pick": 2}},
        {"kind": "sleep", "who": {"cohort": "far", "pick": 2}}])"},
    {"site-split", 2, {0.5, 10}, R"([
        {"kind": "partition", "who": {"role": "encoder"}, "peer": {"relay_ids": [2, 3, 4]}},
        {"kind": "partition", "who": {"relay_ids": [0, 1]}, "peer": {"relay_ids": [2, 3, 4]}},
        {"kind": "partition", "who": {"relay_ids": [0, 1]}, "peer": {"role": "standby"}},
        {"kind": "partition", "who": {"role": "encoder"}, "peer": {"role": "standby"}}])"},
}};

// The stream and the links are those of scenarios/lecture-small.json.
constexpr const char* kFleet = R"({
  "summary": "One everyday fault.",
  "stream": {"width": 2560, "height": 1440, "fps": 30, "key_bytes": 240000, "floor_bytes": 150, "spread": 0.2,
    "kinds": {
      "steady": {"change_bytes": 5850, "carry": 0.25}, "still": {"change_bytes": 10, "carry": 0},
      "typing": {"change_bytes": 160, "carry": 1}, "scroll": {"change_bytes": 2000, "carry": 1},
      "video": {"change_bytes": 9000, "carry": 0.2}, "flip": {"change_bytes": 90000, "carry": 1}},
    "phases": [
      {"kind": "steady", "frames": 600}, {"kind": "flip", "frames": 1}, {"kind": "still", "frames": 100},
      {"kind": "typing", "frames": 110}, {"kind": "scroll", "frames": 130}, {"kind": "flip", "frames": 1},
      {"kind": "steady", "frames": 400}, {"kind": "video", "frames": 300}, {"kind": "flip", "frames": 1},
      {"kind": "still", "frames": 20}, {"kind": "flip", "frames": 1}]},
  "encoder_link": {"rtt_ms": 1, "mbps": 2000, "loss": {"model": "bernoulli", "pct": [0, 0]}},
  "sites": [
    {"name": "left", "relays": [0, 1], "core_rtt_ms": 1, "core_loss_pct": 0.01, "max_viewers": 12,
     "egress_mbps": 2000},
    {"name": "right", "relays": [2, 4], "core_rtt_ms": 8, "core_loss_pct": 0.01, "max_viewers": 12,
     "egress_mbps": 2000}],
  "links": {
    "campus": {"covered": true, "rtt_ms": [5, 20], "jitter_ms": {"median": 2, "p99": 25, "max": 50},
      "down": {"mbps": [30, 100], "queue_ms": 100, "loss": {"model": "gilbert_elliott", "good_pct": 0.1,
        "bad_pct": 65, "good_mean_ms": 1047, "bad_mean_ms": 15, "bad_max_ms": 60}},
      "up": {"mbps": [10, 50], "queue_ms": 100, "loss": {"model": "gilbert_elliott", "good_pct": 0.1,
        "bad_pct": 65, "good_mean_ms": 1047, "bad_mean_ms": 15, "bad_max_ms": 60}},
      "duplicate_pct": 0.1},
    "home_weak": {"covered": true, "rtt_ms": [40, 80], "jitter_ms": {"median": 3, "p99": 20, "max": 40},
      "down": {"mbps": [15, 30], "queue_ms": 100, "loss": {"model": "bernoulli", "pct": [5, 8]}},
      "up": {"mbps": [2, 6], "queue_ms": 100, "loss": {"model": "bernoulli", "pct": [5, 8]}}},
    "far": {"covered": true, "rtt_ms": [100, 140], "jitter_ms": {"median": 3, "p99": 15, "max": 30},
      "down": {"mbps": [16, 40], "queue_ms": 100, "loss": {"model": "bernoulli", "pct": [8, 8]}},
      "up": {"mbps": [3, 10], "queue_ms": 100, "loss": {"model": "bernoulli", "pct": [8, 8]}},
      "mtu_bytes": 1280}},
  "checks": {"refusals": "none"}})";

constexpr const char* kCohort = R"({"count": 4, "relays": [0, 4], "zipf": 0,
    "joins": [{"from_s": 3, "to_s": 5, "count": 3}, {"from_s": 6, "to_s": 22, "count": 1}]})";

const Kind& kind_of(std::uint64_t seed) {
  return kKinds.at(seed % kKinds.size());
}

}  // namespace

std::string_view everyday_fault_of(std::uint64_t seed) {
  return kind_of(seed).name;
}

Json one_fault_scenario(std::uint64_t seed) {
  const Kind& kind = kind_of(seed);
  Dice dice{Random(seed).fork(0)};
  const double at_s = dice.between(10, 14);
  const double for_s = dice.between(kind.for_s.low, kind.for_s.high);
  Json scenario{{"name", fmt::format("{}-{}", kind.name, seed)},
                {"seeds", Json::array({seed})},
                {"duration_s", static_cast<int>(at_s + for_s) + 13},
                {"encoders", kind.encoders}};
  scenario.update(Json::parse(kFleet));
  for (const char* link : {"campus", "home_weak", "far"}) {
    Json cohort{{"name", link}, {"link", link}};
    cohort.update(Json::parse(kCohort));
    scenario["cohorts"].push_back(cohort);
  }
  scenario["events"] = Json::parse(kind.events);
  for (Json& event : scenario["events"]) {
    event.update({{"at_s", at_s}, {"for_s", for_s}});
    if (event["kind"] == "partition") event.update({{"direction", "both"}, {"effect", "drop"}});
  }
  return scenario;
}

}  // namespace holdfast::inline lab::search
