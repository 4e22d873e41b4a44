#pragma once

#include <algorithm>

#include "core/base/address.h"

namespace holdfast::inline core {

// 127.0.0.0/8 or ::1.
inline bool is_loopback(const Address& address) {
  constexpr std::array<std::uint8_t, 13> kV4Prefix{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, 127};
  constexpr Address kV6{.ip = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1}};
  return std::equal(kV4Prefix.begin(), kV4Prefix.end(), address.ip.begin()) || address.ip == kV6.ip;
}

// A server that names a loopback address means its own host.
inline Address as_named_by(const Address& server, const Address& named) {
  return is_loopback(named) && !is_loopback(server) ? Address{server.ip, named.port} : named;
}

}  // namespace holdfast::inline core
