#pragma once

#include <fstream>
#include <nlohmann/json.hpp>

#include "lab/world/world.h"

namespace holdfast {

// The small lecture cut down to a dozen viewers of a light stream, which a busy machine can carry.
inline nlohmann::json small_scenario(double duration_s, const char* events = "[]") {
  auto scenario = nlohmann::json::parse(std::ifstream(HOLDFAST_SOURCE_DIR "/scenarios/lecture-small.json"));
  scenario.merge_patch(nlohmann::json::parse(R"({
    "stream": {"key_bytes": 30000, "phases": [{"kind": "scroll", "frames": 100}]},
    "cohorts": [
      {"name": "campus", "link": "campus", "count": 8, "relays": [0, 3], "zipf": 0,
       "joins": [{"from_s": 0, "to_s": 1, "count": 8}]},
      {"name": "far", "link": "far", "count": 4, "relays": [0, 3], "zipf": 0,
       "joins": [{"from_s": 0, "to_s": 1, "count": 4}]}],
    "checks": {"key_free_s": []}})"));
  scenario["duration_s"] = duration_s;
  scenario["events"] = nlohmann::json::parse(events);
  return scenario;
}

inline World world_of(const nlohmann::json& scenario) {
  return {parse_scenario(scenario.dump()), 1};
}

}  // namespace holdfast
