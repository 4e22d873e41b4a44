#pragma once

#include "lab/scenario/scenario.h"

namespace holdfast::inline lab {

// The lowest rate that it can be guaranteed, if its frames shrink.
std::optional<double> least_mbps_of(const LectureSpec& lecture, double by_operator);

}  // namespace holdfast::inline lab
