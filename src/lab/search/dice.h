#pragma once

#include <cmath>
#include <initializer_list>
#include <nlohmann/json.hpp>

#include "lab/scenario/scenario.h"

namespace holdfast::inline lab::search {

using Json = nlohmann::ordered_json;

// Draws that read well in a scenario file.
class Dice {
 public:
  explicit Dice(Random random) : random_(random) {}

  bool chance(double share) { return random_.unit() < share; }
  int whole(int low, int high) { return low + static_cast<int>(random_.below(high - low + 1)); }
  double between(double low, double high) { return std::round(Range{low, high}.draw(random_) * 1000) / 1000; }

  template <typename Choice>
  Choice one_of(std::initializer_list<Choice> choices) {
    return choices.begin()[random_.below(choices.size())];
  }

 private:
  Random random_;
};

}  // namespace holdfast::inline lab::search
