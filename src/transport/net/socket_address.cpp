#include "transport/net/socket_address.h"

#include <cstring>

#include "transport/net/addresses.h"

namespace holdfast::inline transport {

SocketAddress to_socket_address(const Address& address, int family) {
  SocketAddress result{.v6 = {}};
  if (family == AF_INET) {
    result.v4 = {.sin_family = AF_INET, .sin_port = htons(address.port)};
    std::memcpy(&result.v4.sin_addr, &address.ip[kMappedPrefixBytes], sizeof(in_addr));
  } else {
    result.v6 = {.sin6_family = AF_INET6, .sin6_port = htons(address.port)};
    std::memcpy(&result.v6.sin6_addr, address.ip.data(), sizeof(in6_addr));
  }
  return result;
}

Address from_socket_address(const sockaddr& address) {
  if (address.sa_family == AF_INET) {
    const auto& v4 = reinterpret_cast<const sockaddr_in&>(address);
    Address result = loopback_address(ntohs(v4.sin_port));
    std::memcpy(&result.ip[kMappedPrefixBytes], &v4.sin_addr, sizeof(in_addr));
    return result;
  }
  const auto& v6 = reinterpret_cast<const sockaddr_in6&>(address);
  Address result{.port = ntohs(v6.sin6_port)};
  std::memcpy(result.ip.data(), &v6.sin6_addr, sizeof(in6_addr));
  return result;
}

}  // namespace holdfast::inline transport
