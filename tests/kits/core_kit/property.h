#pragma once

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <cstdlib>

namespace holdfast {

// Tries the same cases on every run, unless RC_PARAMS names another seed.
template <typename Property>
void expect_always(Property property) {
  setenv("RC_PARAMS", "seed=1 max_success=300", 0);
  EXPECT_TRUE(rc::check(property));
}

// From `least` to `most`, both included, however early in the run.
inline std::size_t any_between(std::size_t least, std::size_t most) {
  return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange(least, most + 1));
}

}  // namespace holdfast
