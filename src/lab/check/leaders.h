#pragma once

#include "lab/check/fleet.h"

namespace holdfast::inline lab::check {

// Says which encoder is "the encoder" at each time. Returns the fleet's leaders, one after another, and fills
// in each relay's own, which differ only while a split has a leader on each side.
std::vector<Feed> find_leaders(const Stream& stream, std::map<RelayId, RelayHistory>& relays);

}  // namespace holdfast::inline lab::check
