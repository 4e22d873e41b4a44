#pragma once

#include "lab/check/holdings.h"
#include "lab/check/watch.h"

namespace holdfast::inline lab::check {

// Checks 3 and 4 for each declaration that counts this life. Sets `counted` for those declarations.
void judge_countings(const Evidence& evidence, const Subject& subject, const Life& life,
                     const Holdings& holdings, std::vector<bool>& counted, Findings& findings);

// The last clause of check 4: a covered viewer that has settled is a member.
void judge_settled_membership(const Watch& watch, const std::vector<bool>& counted, Findings& findings);

}  // namespace holdfast::inline lab::check
