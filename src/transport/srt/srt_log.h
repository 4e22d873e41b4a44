#pragma once

#include <string>

#include "core/base/time.h"

namespace holdfast::inline transport {

// libsrt would write its warnings to standard error, and wait for that on the thread that receives the
// stream. This gives a few of them a second to `log`, which must not wait, for the rest of the process.
void route_srt_log(void (*log)(const std::string& line));

// libsrt answers a caller's first request by itself, and tells of it only in its log.
void time_srt_handshakes();
// After that, in a listener's callback: how long ago this caller's first request came. That is one round
// trip, or more if a packet was lost.
Duration srt_handshake_time();

}  // namespace holdfast::inline transport
