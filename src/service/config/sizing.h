#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "control/placement/terms.h"
#include "service/config/load.h"

namespace holdfast::inline service {

// Whether the relays of a config file seat `fleet.class_size`, by arithmetic alone.
struct Sizing {
  enum class Fit : std::uint8_t { kWithARelayLost, kOnlyWithEveryRelay, kNot };

  Fit fit{};
  std::string text;  // with what to change, if need be
};

// For an encoder that is given no cap. No real source can keep to a guaranteed rate, so none is chosen.
Terms default_terms(std::uint32_t class_size, const std::vector<RelaySettings>& relays);

Sizing size_fleet(std::uint32_t class_size, double max_mbps, const std::vector<RelaySettings>& relays);
Sizing size_fleet(const Sources& sources);

}  // namespace holdfast::inline service
