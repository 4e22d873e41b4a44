#pragma once

#include "lab/check/time/time_table.h"
#include "lab/check/world.h"

namespace holdfast::inline lab::check {

// By the notes that real processes keep of themselves. A simulation has none.
std::vector<HostTime> host_times(const World& whole);

}  // namespace holdfast::inline lab::check
