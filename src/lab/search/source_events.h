#pragma once

#include "lab/search/dice.h"

namespace holdfast::inline lab::search {

// Takes an encoder's source away, or makes it a still image, beside the events that the scenario has.
void add_source_events(Dice dice, Json& scenario);

}  // namespace holdfast::inline lab::search
