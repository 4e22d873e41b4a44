#pragma once

#include "lab/check/watch.h"

namespace holdfast::inline lab::check {

// How far past check 6's bound the wait in that gap ran.
Duration overdue_return(const Watch& watch, const Gap& gap);

// The gaps of checks 5 and 6.
void judge_gaps(const Watch& watch, Findings& findings);

// Check 7, as far as one covered viewer shows it.
void judge_joins(const Watch& watch, Findings& findings);

// Whether it counts toward min_admitted.
bool is_served(const Watch& watch, TrueTime at);

}  // namespace holdfast::inline lab::check
