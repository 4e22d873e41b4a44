#pragma once

#include <set>

#include "lab/check/stream.h"
#include "lab/check/world.h"

namespace holdfast::inline lab::check {

// What each encoder's own log shows of checks 2 and 3: whether it held what it predicted from.
// Returns when the keys were made that one which did not lead was owed, for being far behind the stream.
std::set<TrueTime> judge_encoders(const World& world, const Stream& stream, Duration clock_error,
                                  Findings& findings);

}  // namespace holdfast::inline lab::check
