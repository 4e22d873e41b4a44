#pragma once

#include "service/admin/finding.h"
#include "service/admin/fleet_watch.h"

namespace holdfast::inline service {

// One relay's state. Its finding's area says whose fault that is.
struct RelayVerdict {
  const WatchedRelay* relay = nullptr;
  std::string_view state;  // one word of those in docs/monitoring.md
  Finding finding;
  Instant since = kLongAgo;  // when the fault began, or ended if it is over
  bool is_missing = false;   // the fleet should have it, and it does not serve
  bool is_over = false;
};

RelayVerdict judge_relay(const FleetWatch& watch, const WatchedRelay& relay);

// Whether a fault of the source or of a server accounts for the freezes that viewers still tell of.
bool are_freezes_explained(const FleetWatch& watch);

}  // namespace holdfast::inline service
