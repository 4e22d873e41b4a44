#pragma once

#include "lab/check/evidence.h"

namespace holdfast::inline lab::check {

// Checks 9 and 10, the common frame's age in check 3, and max_viewers in check 7.
void judge_servers(const Evidence& evidence, Findings& findings);

// The figures that need no viewer's records.
void describe_servers(const Evidence& evidence, Report& report);

}  // namespace holdfast::inline lab::check
