#pragma once

#include <string>

#include "service/admin/admin.h"
#include "service/admin/fleet_watch.h"

namespace holdfast::inline service {

// What GET /status gives, for the fleet page and `holdfast status`.
std::string encoder_status_json(const std::string& stream, const FleetWatch& watch, const EncoderHooks& hooks,
                                const std::string& challenge, Instant now = kLongAgo);
std::string relay_status_json(const std::string& stream, const RelayHooks& relay, const std::string& life);
// What GET /summary gives: the little that a campus's page needs of each lecture.
std::string lecture_summary_json(const std::string& stream, const FleetWatch& watch, Instant now = kLongAgo);

// Why a relay should get no viewers now, in a few words. Empty if it is ready.
std::string_view why_unready(const RelayHooks& relay);

}  // namespace holdfast::inline service
