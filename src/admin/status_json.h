#pragma once

#include <string>

#include "admin/admin.h"
#include "admin/fleet_watch.h"

namespace holdfast {

// What GET /status gives, for the fleet page and `holdfast status`.
std::string encoder_status_json(const std::string& stream, const FleetWatch& watch,
                                const std::vector<DemoControl>& controls);
std::string relay_status_json(const std::string& stream, RelayId id, const RelayStatus& status,
                              const std::string& life);

}  // namespace holdfast
