#pragma once

#include <mutex>
#include <optional>

#include "lab/swarm/run_clock.h"
#include "lab/world/viewer_link.h"

namespace holdfast::inline lab {

// The link of a world's only viewer, in real time, for several threads.
struct LoneLink {
  explicit LoneLink(World lone_world) : world(std::move(lone_world)), link(std::in_place, world, 0) {}

  const World world;
  const RunClock clock;
  std::mutex mutex;  // guards `link`. Read the clock under it, so that the link's time never falls.
  std::optional<ViewerLink> link;  // never empty, but it may be made anew
};

}  // namespace holdfast::inline lab
