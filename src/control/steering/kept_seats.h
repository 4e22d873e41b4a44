#pragma once

#include "control/steering/room.h"

namespace holdfast::inline control {

// Nobody is evicted, so whatever a shared link takes stays taken until its lecture ends. This keeps from it
// the seats of the classes that come before then: it books those of each open lecture as far as the lectures
// that are on leave them, and sets each relay's `kept_percent` for the rest. `room` has all of `bookings`.
void keep_seats(sys_seconds now, Room room, std::span<const BookedLecture> bookings, Bulletin& next);

}  // namespace holdfast::inline control
