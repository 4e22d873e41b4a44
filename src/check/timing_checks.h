#pragma once

#include "check/watch.h"

namespace holdfast::check {

// When a key frame is the viewer's due: while it joins, and from a severe block until it has settled again.
SpanSet key_entitlement(const Watch& watch);

// Checks 5 and 6.
void judge_gaps(const Watch& watch, const SpanSet& entitled, Findings& findings);

// Check 7, as far as one covered viewer shows it.
void judge_joins(const Watch& watch, Findings& findings);

// Whether it counts toward min_admitted.
bool is_served(const Watch& watch, TrueTime at);

}  // namespace holdfast::check
