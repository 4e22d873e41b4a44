#pragma once

#include "lab/check/watch.h"

namespace holdfast::inline lab::check {

// Check 7's part on the word that a lecture is over: nobody has it early, and no covered viewer late.
void judge_end(const Watch& watch, Findings& findings);

}  // namespace holdfast::inline lab::check
