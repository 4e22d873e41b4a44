#pragma once

#include "lab/search/dice.h"

namespace holdfast::inline lab::search {

// Puts a few more lectures on the fleet of `scenario`, which come and go, and deals its encoders' faults
// among them all. The relays get worker threads, and are as full as before while all the lectures are on.
void add_other_lectures(Dice dice, Json& scenario);

}  // namespace holdfast::inline lab::search
