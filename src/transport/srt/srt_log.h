#pragma once

#include <string>

namespace holdfast::inline transport {

// libsrt would write its warnings to standard error, and wait for that on the thread that receives the
// stream. This gives a few of them a second to `log`, which must not wait, for the rest of the process.
void route_srt_log(void (*log)(const std::string& line));

}  // namespace holdfast::inline transport
