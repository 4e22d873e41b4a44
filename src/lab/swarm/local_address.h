#pragma once

#include <algorithm>

#include "transport/net/addresses.h"

namespace holdfast::inline lab {

// Where a client's socket binds in order to reach `peer`: a free port, on loopback alone if that will do.
inline Address local_address_for(const Address& peer) {
  Address local{.ip = peer.ip};
  if (!is_loopback(peer))
    std::fill(local.ip.begin() + (is_ipv4(peer) ? kMappedPrefixBytes : 0), local.ip.end(), 0);
  return local;
}

}  // namespace holdfast::inline lab
