#pragma once

#include "lab/search/dice.h"

namespace holdfast::inline lab::search {

// Adds faults that leave the servers in doubt about who leads and what came before: splits of the fleet,
// restarts behind a split or just as it heals, and sites that are lost for good.
void add_split_events(Dice& dice, Json& scenario);

}  // namespace holdfast::inline lab::search
