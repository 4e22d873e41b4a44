#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "core/base/address.h"
#include "core/fleet/placement.h"

namespace holdfast::inline core {

// The relays at the top of the tree that this one has heard of. Any of them may reach the root when it
// cannot.
class KnownRelays {
 public:
  void add(const Address& relay) {
    if (relay.port == 0) return;
    std::erase(relays_, relay);
    relays_.insert(relays_.begin(), relay);
    relays_.resize(std::min(relays_.size(), kMaxChildren));
  }

  [[nodiscard]] bool has(const Address& relay) const { return std::ranges::count(relays_, relay) > 0; }

  // Whom to ask in turn: all of `likely`, then one of these, and so on. Each call goes on where the last
  // ended.
  std::vector<Address> between_rounds_of(std::span<const Address> likely) {
    std::vector<Address> servers;
    for (std::size_t round = 0; round < kRounds; ++round) {
      servers.insert(servers.end(), likely.begin(), likely.end());
      if (relays_.empty()) break;
      if (std::ranges::count(likely, relays_.front()) == 0) servers.push_back(relays_.front());
      std::ranges::rotate(relays_, relays_.begin() + 1);
    }
    return servers;
  }

 private:
  // About as many as one request lasts.
  static constexpr std::size_t kRounds = 7;

  std::vector<Address> relays_;  // the next to be asked is first
};

}  // namespace holdfast::inline core
