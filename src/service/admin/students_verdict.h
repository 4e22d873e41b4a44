#pragma once

#include "service/admin/fleet_watch.h"

namespace holdfast::inline service {

// How the lecture is for those who watch it, whatever the cause. No fault elsewhere excuses anything here.
Finding judge_students(const FleetWatch& watch);

// Why the count of viewers cannot be trusted now. Empty if it can.
std::string_view why_viewers_are_unknown(const FleetWatch& watch);

}  // namespace holdfast::inline service
