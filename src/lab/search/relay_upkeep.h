#pragma once

#include "lab/search/dice.h"

namespace holdfast::inline lab::search {

// Drains relays, and may have them make their own certificates, beside the events that the scenario has.
void add_relay_upkeep(Dice dice, Json& scenario);

}  // namespace holdfast::inline lab::search
