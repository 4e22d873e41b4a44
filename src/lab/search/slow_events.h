#pragma once

#include "lab/search/dice.h"

namespace holdfast::inline lab::search {

// Gives the relays little more CPU than their seats need, and slows servers down, beside the events that the
// scenario has.
void add_slow_events(Dice dice, Json& scenario);

}  // namespace holdfast::inline lab::search
