#pragma once

#include "service/admin/fleet_watch.h"
#include "service/admin/host_verdict.h"

namespace holdfast::inline service {

// Its host's verdict, together with how the lecture fares there.
RelayVerdict judge_relay(const FleetWatch& watch, const WatchedRelay& relay);

// When all the relays that an encoder feeds were last seen to lose packets together.
Instant shared_loss_at(const FleetWatch& watch);

}  // namespace holdfast::inline service
