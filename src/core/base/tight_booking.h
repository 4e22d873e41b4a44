#pragma once

#include "core/base/time.h"

namespace holdfast::inline core {

// A new page takes a tenth of a second to code, and then most of the usual playout delay to cross a full
// link, which leaves a weak radio no time for repairs. So a class that does not fit at the lowest default cap
// is given this delay, and frames that are no larger.
inline constexpr Duration kTightPlayout = 320ms;

}  // namespace holdfast::inline core
