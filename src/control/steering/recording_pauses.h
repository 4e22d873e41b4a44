#pragma once

#include "control/bulletin/bulletin.h"

namespace holdfast::inline control {

// Notes when the recording of an open lecture is turned off or on. Each time is rounded into the recorded
// part.
void note_pauses(sys_seconds now, const Bulletin& last, Bulletin& next);

}  // namespace holdfast::inline control
