#pragma once

#include "core/base/time.h"

// The times by which a viewer and its relays know what the other does.
namespace holdfast::inline core::wire {

// A viewer speaks at least this often to a relay that feeds or counts it.
inline constexpr Duration kIdleReport = 75ms;
// After so long a silence a relay frees the seat, and the viewer gives the connection up.
inline constexpr Duration kSeatSilence = 10s;
// Longer than any break that must cost no key, and the way back from it.
inline constexpr Duration kAlwaysReplayed = 3s;
// A key's picture is up to a spine step old when it is begun, and the next can come about 2.5 s later. An
// older one only stands in, and a newer follows it.
inline constexpr Duration kOldestKey = 3200ms;

}  // namespace holdfast::inline core::wire
