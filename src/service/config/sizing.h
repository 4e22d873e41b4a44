#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "service/config/load.h"

namespace holdfast::inline service {

// Whether the relays of a config file seat `fleet.class_size`, by arithmetic alone.
struct Sizing {
  enum class Fit : std::uint8_t { kWithARelayLost, kOnlyWithEveryRelay, kNot };

  Fit fit{};
  std::string text;  // with what to change, if need be
};

// The cap for an encoder that is given none: the highest at which the class fits with the largest relay lost
// and some seats to spare, or with no class size, at which each relay's link carries its `max_viewers`.
double default_cap_mbps(std::uint32_t class_size, const std::vector<RelaySettings>& relays);
// The class does not fit so at any cap, and is large enough to crowd the links.
bool is_tightly_booked(std::uint32_t class_size, const std::vector<RelaySettings>& relays);

Sizing size_fleet(std::uint32_t class_size, double max_mbps, const std::vector<RelaySettings>& relays);
Sizing size_fleet(const Sources& sources);

}  // namespace holdfast::inline service
