#pragma once

#include "service/config/load.h"
#include "service/console/checkup.h"

namespace holdfast::inline service {

// The one at that place in control.address: its version, its database and its keys.
Checkup check_control_host(const Settings& settings, std::size_t place);
// Every host and every open lecture, as the control service sees it. With a relay's id, that relay alone.
Checkup check_campus(const Sources& sources, const Settings& settings, const std::string& ca_file);

}  // namespace holdfast::inline service
