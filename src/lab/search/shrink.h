#pragma once

#include <functional>

#include "lab/search/dice.h"

namespace holdfast::inline lab::search {

// Takes events, cohorts and link breaks out of `scenario` one at a time, for as long as `still_fails`.
Json shrink(Json scenario, const std::function<bool(const Json&)>& still_fails);

}  // namespace holdfast::inline lab::search
