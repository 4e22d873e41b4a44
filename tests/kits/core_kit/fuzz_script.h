#pragma once

#include "kits/core_kit/mini_fleet.h"

namespace holdfast {

// Plays fuzz input as a script against a running fleet, in which viewer 0 watches through relay 1 and viewer
// 1 through relay 2. If the first byte is even, relay 2 is the child of relay 1. If it is odd, they are
// siblings under two encoders. The script waits, loses packets, and forges those that travel on `hop`.
void play_fuzz_script(Hop hop, ByteView script);

}  // namespace holdfast
