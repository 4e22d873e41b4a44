#include "service/config/voters.h"

#include <algorithm>

#include "core/fleet/voters.h"

namespace holdfast::inline service {

std::vector<std::uint32_t> spread_voters(const std::vector<ListedRelay>& relays) {
  std::map<RelayId, std::string> site_of_relay;
  for (const ListedRelay& relay : relays) site_of_relay[RelayId{relay.id}] = relay.site;
  std::vector<std::uint32_t> voters;
  for (const RelayId voter : choose_voters(site_of_relay)) voters.push_back(raw(voter));
  std::ranges::sort(voters);
  return voters;
}

}  // namespace holdfast::inline service
