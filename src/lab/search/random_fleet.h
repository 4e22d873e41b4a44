#pragma once

#include "lab/search/dice.h"

namespace holdfast::inline lab::search {

struct FleetShape {
  int encoders = 1;
  bool is_tree = false;    // enough relays for one, and not just a few
  bool is_full = false;    // about as many seats as viewers, or fewer
  bool is_masked = false;  // three relays or more, near each other, and time for faults one by one
  bool is_split = false;   // faults come early, and may leave a joiner with a refusal
};

// A whole scenario but for its events, with a few dozen viewers.
Json random_fleet(Dice& dice, std::uint64_t seed, const FleetShape& shape);

// Gives some scenarios sound, and some a playout delay of the operator's choosing.
void add_sound_and_playout(Dice dice, Json& scenario);

// A whole scenario: relays that their links limit, with dozens of viewers each, and one fault that many meet
// at once.
Json random_crowd(std::uint64_t seed);

}  // namespace holdfast::inline lab::search
