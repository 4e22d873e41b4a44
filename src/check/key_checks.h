#pragma once

#include "check/watch.h"

// The keys of check 5.
namespace holdfast::check {

// When keys are the viewer's due: while it joins, and from a severe block until it has settled again.
SpanSet key_entitlement(const Watch& watch);

// Returns when it was owed a key, by that or by the loss of the relay that counted it.
SpanSet judge_keys(const Watch& watch, Findings& findings);

}  // namespace holdfast::check
