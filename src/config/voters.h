#pragma once

#include <cstdint>
#include <vector>

#include "settings/settings.h"

namespace holdfast {

// The voters that a fleet has by default, which are taken from the sites in turn. Sorted.
std::vector<std::uint32_t> spread_voters(const std::vector<ListedRelay>& relays);

}  // namespace holdfast
