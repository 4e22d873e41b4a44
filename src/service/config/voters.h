#pragma once

#include <cstdint>
#include <vector>

#include "service/settings/settings.h"

namespace holdfast::inline service {

// The voters that a fleet has by default, which are taken from the sites in turn. Sorted.
std::vector<std::uint32_t> spread_voters(const std::vector<ListedRelay>& relays);

}  // namespace holdfast::inline service
