#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <tl/expected.hpp>
#include <vector>

#include "core/base/loopback.h"

namespace holdfast::inline transport {

// What comes before an IPv4 address in its IPv6-mapped form.
inline constexpr std::size_t kMappedPrefixBytes = 12;

struct HostPort {
  std::string host;  // a name or an IP address, without brackets
  std::uint16_t port = 0;

  friend bool operator==(const HostPort&, const HostPort&) = default;
};

// `NAME:PORT`, `1.2.3.4:PORT` or `[::1]:PORT`. Port 0 is allowed. An error names the cause.
tl::expected<HostPort, std::string> parse_host_port(std::string_view text);
std::string format_host_port(const HostPort& place);

// As parse_host_port(), for IP addresses only. It never blocks.
tl::expected<Address, std::string> parse_address(std::string_view text);
// Names too, so it may block. Gives at least one.
tl::expected<std::vector<Address>, std::string> resolve_addresses(const HostPort& place);
// Of those, IPv4 is preferred, and then `known`.
tl::expected<Address, std::string> resolve_address(const HostPort& place, const Address& known = {});
tl::expected<Address, std::string> resolve_address(std::string_view text);

std::string format_ip(const Address& address);
std::string format_address(const Address& address);

// 127.0.0.1.
constexpr Address loopback_address(std::uint16_t port) {
  return {.ip = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, 127, 0, 0, 1}, .port = port};
}

bool is_ipv4(const Address& address);
// Loopback, private, shared or link-local: what a browser lets a public page reach only with permission.
bool is_local(const Address& address);
// 0.0.0.0 or [::].
bool is_wildcard(const Address& address);

// `host` is empty, a name or an IP address.
bool is_loopback_host(const std::string& host);

}  // namespace holdfast::inline transport
