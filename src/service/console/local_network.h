#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/base/address.h"

namespace holdfast::inline service {

// Takes the addresses at which students find the page and the relays. Says what to do if a browser will ask
// them for permission to go from one to another.
std::optional<std::string> local_network_warning(const std::vector<Address>& addresses);

}  // namespace holdfast::inline service
