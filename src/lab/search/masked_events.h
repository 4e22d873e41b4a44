#pragma once

#include "lab/search/dice.h"

namespace holdfast::inline lab::search {

// Adds events for which the fleet of `scenario` always has a spare, and sets its `masked`. Faults come one at
// a time with a rest between, except that a relay and an encoder may fail together. The fleet must have at
// least three relays, with room.
void add_masked_events(Dice& dice, Json& scenario);

}  // namespace holdfast::inline lab::search
