#pragma once

#include <string_view>

#include "lab/search/dice.h"

// One everyday fault in a small fleet that has spare seats, while viewers keep joining.
namespace holdfast::inline lab::search {

// Seeds take the kinds in turn.
std::string_view everyday_fault_of(std::uint64_t seed);
Json one_fault_scenario(std::uint64_t seed);

}  // namespace holdfast::inline lab::search
