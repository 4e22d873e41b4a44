#pragma once

#include "lab/check/watch.h"

// Check 12.
namespace holdfast::inline lab::check {

// `own` is `watch` with the viewer's own blocks only.
void judge_masked(const Watch& watch, const Watch& own, Findings& findings);
void judge_shared_keys(const Stream& stream, Findings& findings);

}  // namespace holdfast::inline lab::check
