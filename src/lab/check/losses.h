#pragma once

#include "lab/check/watch.h"

namespace holdfast::inline lab::check {

// When the relay that counted the viewer was killed, or blocked for 1,500 ms. Blocks that come close together
// are joined. Each loss costs the viewer its membership, and earns it one key.
std::vector<TimeSpan> counting_losses(const Watch& watch);

}  // namespace holdfast::inline lab::check
