#pragma once

#include "check/stream.h"

namespace holdfast::check {

// What each encoder's own log shows of checks 2 and 3: whether it held what it predicted from.
void judge_encoders(const Stream& stream, Duration clock_error, Findings& findings);

}  // namespace holdfast::check
