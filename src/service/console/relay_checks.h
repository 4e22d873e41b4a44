#pragma once

#include <string>

#include "service/config/load.h"
#include "service/console/checkup.h"

// The doctor's checks of what students reach.
namespace holdfast::inline service {

// A relay that `is_selected` should be running on this host.
Checkup check_relay(const Sources& sources, const RelaySettings& relay, bool is_selected,
                    const std::string& ca_file);

Checkup check_students_address(const Settings& settings, const std::string& ca_file);

}  // namespace holdfast::inline service
