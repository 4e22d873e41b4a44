#pragma once

#include <span>

#include "core/wire/map_page.h"

// Who may have a free seat. All are pure functions.
namespace holdfast::inline core {

// How many of its `free_seats` the relay `self` holds, if the fleet owes so many. The owed seats are dealt
// round the relays like cards, so every relay works out the same deal from the map, and the shares add up.
// A newcomer takes only a seat that was not dealt, which changes nobody's share. So an old map does no harm.
std::uint32_t share_of_owed(std::span<const wire::MapRow> rows, RelayId self, std::uint32_t free_seats,
                            std::uint32_t owed);

// The chance with which one who asks again is sent on to other relays. If all who wait were sent after a few
// seats, the fleet would spend its time on refusing them.
double chance_of_a_try(std::uint64_t seats, double seekers);

}  // namespace holdfast::inline core
