#pragma once

#include <span>

#include "base/census.h"

namespace holdfast {

class Seat;

Census take_census(Instant now, std::span<Seat* const> seats);

}  // namespace holdfast
