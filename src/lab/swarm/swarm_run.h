#pragma once

#include <iosfwd>

#include "lab/swarm/swarm.h"

namespace holdfast::inline lab {

struct SwarmRunOptions {
  SwarmOptions swarm;
  std::filesystem::path records;  // none are kept if it is empty
  // Someone else produces the events that act on servers. Without this such an event is refused.
  bool viewer_events_only = false;
  // Gives a relay's id each time that an event names the role `hub`. Without this such an event is refused.
  std::istream* hubs = nullptr;
  // For a trial, whose relays end with the swarm and must record no departure that the scenario lacks.
  bool ends_silently = false;
};

// Runs a swarm and the events on its viewers, to the scenario's end or an interrupt(). The first line on
// `out` is {"start_us":N}: the start of the run on the wall clock. Progress goes to `progress`.
void run_swarm(const World& world, const SwarmRunOptions& options, std::ostream& out, std::ostream& progress);

}  // namespace holdfast::inline lab
