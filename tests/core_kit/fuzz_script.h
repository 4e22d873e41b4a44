#pragma once

#include "core_kit/mini_fleet.h"

namespace holdfast {

// Plays fuzz input as a script against a running fleet, in which viewer 0 watches through relay 1 and viewer
// 1 through its child, relay 2. The script waits, loses packets, and forges those that travel on `hop`.
void play_fuzz_script(Hop hop, ByteView script);

}  // namespace holdfast
