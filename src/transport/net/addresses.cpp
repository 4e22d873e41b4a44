#include "transport/net/addresses.h"

#include <arpa/inet.h>
#include <netdb.h>

#include <algorithm>
#include <cctype>
#include <charconv>
#include <memory>
#include <optional>
#include <vector>

#include "transport/net/quoting.h"
#include "transport/net/socket_address.h"

namespace holdfast::inline transport {
namespace {

constexpr std::size_t kMaxHostBytes = 253;

tl::unexpected<std::string> refuse(std::string_view text, std::string_view cause) {
  return tl::unexpected((may_be_secret(text) ? "this " : '"' + std::string(text) + "\" ") +
                        std::string(cause));
}

bool is_host_name(std::string_view host) {
  return !host.empty() && host.size() <= kMaxHostBytes && std::ranges::all_of(host, [](unsigned char letter) {
    return std::isalnum(letter) != 0 || letter == '-' || letter == '.' || letter == '_';
  });
}

std::optional<Address> numeric_address(const HostPort& place) {
  if (place.host.find('\0') != std::string::npos) return std::nullopt;
  Address address = loopback_address(place.port);
  if (inet_pton(AF_INET, place.host.c_str(), &address.ip[kMappedPrefixBytes]) == 1 ||
      inet_pton(AF_INET6, place.host.c_str(), address.ip.data()) == 1) {
    return address;
  }
  return std::nullopt;
}

// Or getaddrinfo()'s error.
tl::expected<std::vector<Address>, int> ask_name_server(const HostPort& place, int family) {
  const addrinfo hints{.ai_family = family, .ai_socktype = SOCK_DGRAM};
  addrinfo* first = nullptr;
  const int error = getaddrinfo(place.host.c_str(), std::to_string(place.port).c_str(), &hints, &first);
  if (error != 0) return tl::unexpected(error);
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> answers(first, freeaddrinfo);
  std::vector<Address> found;
  for (const addrinfo* answer = first; answer != nullptr; answer = answer->ai_next) {
    const Address address = from_socket_address(*answer->ai_addr);
    if (std::ranges::count(found, address) == 0) found.push_back(address);
  }
  return found;
}

tl::unexpected<std::string> unresolved(const HostPort& place, int error) {
  return tl::unexpected('"' + place.host + "\" cannot be resolved: " + gai_strerror(error));
}

}  // namespace

tl::expected<HostPort, std::string> parse_host_port(std::string_view text) {
  const std::size_t colon = text.rfind(':');
  if (colon == std::string_view::npos || text.ends_with(']')) {
    return refuse(text, "has no port: write HOST:PORT");
  }
  HostPort place;
  const std::string_view port = text.substr(colon + 1);
  const auto [end, error] = std::from_chars(port.data(), port.data() + port.size(), place.port);
  if (error != std::errc{} || end != port.data() + port.size()) {
    return refuse(text, "needs a port from 0 to 65535");
  }
  const std::string_view host = text.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) {
    place.host = host.substr(1, host.size() - 2);
    if (place.host.find(':') == std::string::npos || !numeric_address(place)) {
      return refuse(text, "has no IPv6 address in its brackets");
    }
    return place;
  }
  if (!is_host_name(host)) return refuse(text, "needs a host name, an IPv4 address or [an IPv6 address]");
  place.host = host;
  return place;
}

std::string format_host_port(const HostPort& place) {
  const bool bracketed = place.host.find(':') != std::string::npos;
  return (bracketed ? '[' + place.host + ']' : place.host) + ':' + std::to_string(place.port);
}

tl::expected<Address, std::string> parse_address(std::string_view text) {
  const auto place = parse_host_port(text);
  if (!place) return tl::unexpected(place.error());
  if (const auto address = numeric_address(*place)) return *address;
  return refuse(text, "needs an IP address");
}

tl::expected<std::vector<Address>, std::string> resolve_addresses(const HostPort& place) {
  if (const auto address = numeric_address(place)) return std::vector{*address};
  return ask_name_server(place, AF_UNSPEC).map_error([&](int error) {
    return unresolved(place, error).value();
  });
}

tl::expected<Address, std::string> resolve_address(const HostPort& place, const Address& known) {
  const auto found = resolve_addresses(place);
  if (!found) return tl::unexpected(found.error());
  const Address best = std::ranges::max(
      *found, {}, [&](const Address& each) { return std::pair(is_ipv4(each), each == known); });
  if (is_ipv4(best) || !is_ipv4(known)) return best;
  // An answer for both families hides that the question for one of them failed.
  const auto again = ask_name_server(place, AF_INET);
  if (!again && again.error() == EAI_AGAIN) return unresolved(place, EAI_AGAIN);
  return again ? again->front() : best;
}

tl::expected<Address, std::string> resolve_address(std::string_view text) {
  return parse_host_port(text).and_then([](const HostPort& place) { return resolve_address(place); });
}

std::string format_ip(const Address& address) {
  std::array<char, INET6_ADDRSTRLEN> text{};
  if (is_ipv4(address)) return inet_ntop(AF_INET, &address.ip[kMappedPrefixBytes], text.data(), text.size());
  return inet_ntop(AF_INET6, address.ip.data(), text.data(), text.size());
}

std::string format_address(const Address& address) {
  return format_host_port({.host = format_ip(address), .port = address.port});
}

bool is_ipv4(const Address& address) {
  constexpr Address kMapped = loopback_address(0);
  return std::equal(kMapped.ip.begin(), kMapped.ip.begin() + kMappedPrefixBytes, address.ip.begin());
}

bool is_local(const Address& address) {
  if (is_loopback(address)) return true;
  const auto& ip = address.ip;
  // fc00::/7 and fe80::/10.
  if (!is_ipv4(address)) return (ip[0] & 0xfe) == 0xfc || (ip[0] == 0xfe && (ip[1] & 0xc0) == 0x80);
  const int first = ip[kMappedPrefixBytes];
  const int second = ip[kMappedPrefixBytes + 1];
  return first == 10 || (first == 100 && second / 64 == 1) || (first == 169 && second == 254) ||
         (first == 172 && second / 16 == 1) || (first == 192 && second == 168);
}

bool is_wildcard(const Address& address) {
  const std::size_t skipped = is_ipv4(address) ? kMappedPrefixBytes : 0;
  return std::all_of(address.ip.begin() + skipped, address.ip.end(), [](auto byte) { return byte == 0; });
}

bool is_loopback_host(const std::string& host) {
  const auto address = resolve_address(HostPort{host, 1});
  return address && is_loopback(*address);
}

}  // namespace holdfast::inline transport
