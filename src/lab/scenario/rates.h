#pragma once

#include "lab/scenario/scenario.h"

namespace holdfast::inline lab {

// The lowest rate that it can be guaranteed, if its frames shrink.
std::optional<double> least_mbps_of(const LectureSpec& lecture);

}  // namespace holdfast::inline lab
