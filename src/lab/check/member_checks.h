#pragma once

#include <set>

#include "lab/check/holdings.h"
#include "lab/check/watch.h"

namespace holdfast::inline lab::check {

// Checks 3 and 4 for each declaration that counts this life. Sets `counted` for those declarations.
// Adds to `drops` the start of each fault that dropped it with its relay.
void judge_countings(const Evidence& evidence, const Subject& subject, const Life& life,
                     const Holdings& holdings, std::vector<bool>& counted, std::set<TrueTime>& drops,
                     Findings& findings);

// From each drop until the viewer is a member again, or for ever.
std::vector<TimeSpan> spells_of_owing(const Watch& watch, const std::set<TrueTime>& drops);

// The last clause of check 4: a covered viewer that has settled is a member.
void judge_settled_membership(const Watch& watch, const std::vector<TimeSpan>& owing,
                              const std::vector<bool>& counted, Findings& findings);

}  // namespace holdfast::inline lab::check
