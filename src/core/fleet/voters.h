#pragma once

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "core/base/ids.h"

namespace holdfast::inline core {

// The relays whose majority lets one of two encoders make a key while the other is out of reach.
// They are taken from the sites in turn, so that as few as possible fail together.
inline std::vector<RelayId> choose_voters(const std::map<RelayId, std::string>& site_of_relay) {
  constexpr std::size_t kMostVoters = 5;
  std::map<std::string, std::size_t> seen;
  std::vector<std::pair<std::size_t, RelayId>> turns;
  turns.reserve(site_of_relay.size());
  for (const auto& [relay, site] : site_of_relay) turns.emplace_back(seen[site]++, relay);
  std::sort(turns.begin(), turns.end());
  std::vector<RelayId> voters(std::min(turns.size(), kMostVoters));
  for (std::size_t at = 0; at < voters.size(); ++at) voters[at] = turns[at].second;
  return voters;
}

}  // namespace holdfast::inline core
