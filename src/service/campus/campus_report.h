#pragma once

#include <string>

#include "service/campus/campus_watch.h"

namespace holdfast::inline service {

// What GET /status gives, for the fleet page and `holdfast status`.
std::string campus_status_json(const CampusWatch& watch, Instant now = kLongAgo);
std::string campus_metrics(const CampusWatch& watch);

}  // namespace holdfast::inline service
