#pragma once

#include <netinet/in.h>

#include "core/base/address.h"

namespace holdfast::inline transport {

union SocketAddress {
  sockaddr any;
  sockaddr_in v4;
  sockaddr_in6 v6;
};

// `family` is AF_INET6, or AF_INET for an IPv4 address.
SocketAddress to_socket_address(const Address& address, int family);
Address from_socket_address(const sockaddr& address);

constexpr socklen_t socket_address_size(int family) {
  return family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6);
}

}  // namespace holdfast::inline transport
