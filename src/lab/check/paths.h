#pragma once

#include "lab/check/fleet.h"

namespace holdfast::inline lab::check {

// Stale parents can form a loop.
inline constexpr int kMaxDepth = 16;

// Follows each fault down the tree, and fills in each relay's feeds and blocks. Returns the source's blocks.
std::vector<Block> trace_blocks(const World& world, const Stream& stream,
                                std::map<RelayId, RelayHistory>& relays);

}  // namespace holdfast::inline lab::check
