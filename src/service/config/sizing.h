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

// What the class of a config file gets.
Terms default_terms(const LoneLecture& lecture, const std::vector<RelaySettings>& relays);

// `least_mbps` is what its encoders could be guaranteed.
Sizing size_fleet(std::uint32_t class_size, Rate rate, const std::vector<RelaySettings>& relays,
                  std::optional<double> least_mbps = std::nullopt);
Sizing size_fleet(const Sources& sources);

}  // namespace holdfast::inline service
