#pragma once

#include <array>
#include <string>

#include "admin/fleet_watch.h"

namespace holdfast {

enum class Level : std::uint8_t { kGood, kWarning, kBad };

struct Finding {
  const char* area = "";  // "source", "relays", "links" or "capacity"
  Level level{};
  std::string text;
};

// Where a lecture's trouble lies. A fault upstream makes everything below it look bad, so each symptom is
// blamed on the first area that explains it.
std::array<Finding, 4> diagnose(const FleetWatch& watch);

// What is wrong with one relay ("relays"), or else with its viewers' own links ("links").
Finding diagnose(const FleetWatch& watch, const WatchedRelay& relay);

}  // namespace holdfast
