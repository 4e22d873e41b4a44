#pragma once

#include "lab/search/dice.h"
#include "service/records/record_store.h"

namespace holdfast::inline lab::search {

// Adds a few events of any kind to `scenario`, often close together, and ending in time for the fleet to
// heal.
void add_random_events(Dice& dice, Json& scenario);

// Adds one just after an anchor, a promotion, a demotion, a common frame or the end of a session in
// `records`, which are those of `scenario` so far. A run is the same up to its first new event, so the moment
// comes again.
void add_aimed_event(Dice& dice, Json& scenario, const Records& records);

}  // namespace holdfast::inline lab::search
