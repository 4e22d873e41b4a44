#pragma once

#include "search/dice.h"

namespace holdfast::search {

// A whole scenario but for its events: a few relays or, now and then, enough for a tree; and a few dozen
// viewers.
Json random_fleet(Dice& dice, std::uint64_t seed);

}  // namespace holdfast::search
