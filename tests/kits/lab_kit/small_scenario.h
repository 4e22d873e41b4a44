#pragma once

#include <string>
#include <string_view>

#include "lab/scenario/scenario.h"

namespace holdfast {

// Two sites of two relays, and ten viewers ("class") on clean links ("plain") of 20 ms, for 20 s; then
// changed by `patch`, a JSON merge patch.
std::string small_scenario_text(std::string_view patch = "{}");

inline Scenario small_scenario(std::string_view patch = "{}") {
  return parse_scenario(small_scenario_text(patch));
}

}  // namespace holdfast
