#pragma once

#include <array>
#include <vector>

#include "service/admin/relay_verdict.h"

namespace holdfast::inline service {

// Where a lecture's trouble lies. It refers to the FleetWatch that it was made from.
struct Diagnosis {
  Finding students;                  // the outcome, of which the five areas are the causes
  std::array<Finding, 5> findings;   // source, encoder, relays, links, capacity
  std::vector<RelayVerdict> relays;  // faults that go on first, then the worst, then the newest
  bool are_servers_well = false;     // every one that it should have is sound
  bool is_well_alone = false;        // they are, if it is to have no standby
  bool is_well = false;              // and no card is bad
};

// A fault makes everything downstream of it look bad, so an area is blamed only on evidence of its own.
Diagnosis diagnose(const FleetWatch& watch);

}  // namespace holdfast::inline service
