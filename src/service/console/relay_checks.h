#pragma once

#include <string>

#include "service/config/load.h"
#include "service/console/checkup.h"
#include "transport/net/batch_offload.h"

// The doctor's checks of what students reach.
namespace holdfast::inline service {

// If the command's `own` settings select a relay, that should be running on this host.
Checkup check_relay(const Sources& sources, const RelaySettings& relay, const Settings& own,
                    const std::string& ca_file);

void check_card(Checkup& checkup, const std::string& interface, std::optional<BatchOffload> offload);

Checkup check_recorder(const ListedRecorder& recorder, const Settings& settings, const std::string& ca_file);

Checkup check_students_address(const Settings& settings, const std::string& ca_file);

}  // namespace holdfast::inline service
