#pragma once

#include "service/settings/settings.h"

namespace holdfast::inline service {

// The fleet ports of a few of the other listed relays. One that leaves its port to
// chance has none to give.
std::vector<std::string> neighbours_of(const RelaySettings& own, const std::vector<RelaySettings>& listed);
// Where viewers reach a few of those that have none.
std::vector<std::string> urls_of_portless(const std::vector<RelaySettings>& listed);

}  // namespace holdfast::inline service
