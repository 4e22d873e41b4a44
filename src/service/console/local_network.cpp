#include "service/console/local_network.h"

#include <fmt/format.h>

#include <algorithm>

#include "transport/net/addresses.h"

namespace holdfast::inline service {

std::optional<std::string> local_network_warning(const std::vector<Address>& addresses) {
  const auto local = std::ranges::find_if(addresses, is_local);
  const auto open = std::ranges::find_if_not(addresses, is_local);
  if (local == addresses.end() || open == addresses.end()) return std::nullopt;
  return fmt::format(
      "{} is public and {} is private, so a student who does not allow local network access cannot fail over "
      "to the second; see docs/embedding.md",
      format_ip(*open), format_ip(*local));
}

}  // namespace holdfast::inline service
