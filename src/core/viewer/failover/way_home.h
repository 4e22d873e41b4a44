#pragma once

#include "core/viewer/failover/link_set.h"

namespace holdfast::inline core {

// The way between two sites may be thin, and those whom a fault has sent across it would go on filling it.
// So a seat abroad that meets a queue is left, as if its relay had asked for that. For each of its notices.
void weigh_going_home(Instant now, Link& link, const LinkSet& links, std::uint16_t home_site);

}  // namespace holdfast::inline core
