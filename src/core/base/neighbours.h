#pragma once

#include <algorithm>
#include <vector>

#include "core/base/ids.h"

namespace holdfast::inline core {

// The few listed relays that one asks if no encoder answers after its start. They are spread over the list,
// and so over its sites.
inline std::vector<RelayId> pick_neighbours(RelayId own, std::vector<RelayId> listed) {
  constexpr std::size_t kMost = 4;  // each name takes a thread to look it up
  std::erase(listed, own);
  std::ranges::sort(listed);
  std::ranges::rotate(listed, std::ranges::upper_bound(listed, own));
  std::vector<RelayId> picked(std::min(listed.size(), kMost));
  for (std::size_t at = 0; at < picked.size(); ++at) picked[at] = listed[at * listed.size() / picked.size()];
  return picked;
}

}  // namespace holdfast::inline core
