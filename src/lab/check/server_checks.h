#pragma once

#include "lab/check/evidence.h"

namespace holdfast::inline lab::check {

// Checks 9 and 10, and the common frame's age in check 3.
void judge_servers(const Evidence& evidence, Findings& findings);

}  // namespace holdfast::inline lab::check
