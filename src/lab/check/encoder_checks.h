#pragma once

#include "lab/check/span_set.h"
#include "lab/check/stream.h"

namespace holdfast::inline lab::check {

// What each encoder's own log shows of checks 2 and 3: whether it held what it predicted from.
// Returns the moments at which one that did not lead was far behind the stream, and so may have asked for a
// key.
SpanSet judge_encoders(const Stream& stream, Duration clock_error, Findings& findings);

}  // namespace holdfast::inline lab::check
