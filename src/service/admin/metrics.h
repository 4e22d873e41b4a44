#pragma once

#include <string>

#include "service/admin/admin.h"
#include "service/admin/fleet_watch.h"

namespace holdfast::inline service {

// Both give Prometheus's text format.
std::string encoder_metrics(const std::string& stream, const FleetWatch& watch, const EncoderHooks& hooks);
std::string relay_metrics(const std::string& stream, const RelayHooks& hooks);

}  // namespace holdfast::inline service
