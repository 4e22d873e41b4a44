#pragma once

#include "lab/check/watch.h"

// The keys of check 5.
namespace holdfast::inline lab::check {

// When keys are the viewer's due: while it joins, and in a gap to which check 6 applies.
SpanSet key_entitlement(const Watch& watch);

// When a viewer that is owed no timing may have asked for a key: it had no picture, or was no member.
SpanSet key_need(const Watch& watch);

// Returns when it was owed a key, by that or by the loss of the relay that counted it.
SpanSet judge_keys(const Watch& watch, Findings& findings);

}  // namespace holdfast::inline lab::check
