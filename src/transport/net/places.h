#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <tl/expected.hpp>

#include "transport/net/addresses.h"

// Addresses as they stand in settings. Nothing here asks DNS.
namespace holdfast::inline transport {

// HOST or HOST:PORT.
tl::expected<HostPort, std::string> parse_advertised(std::string_view text, std::uint16_t default_port);
// https://HOST[:PORT], or http://, with no path.
tl::expected<HostPort, std::string> parse_page_url(std::string_view text);

// Any name but "localhost" may lead anywhere.
bool is_loopback(const HostPort& place);
bool is_wildcard(const HostPort& place);

// Where to bind to reach `peer`: a free port of its family, and on loopback if it is.
Address local_address_toward(const Address& peer);
// `local`, but for [::] on a kernel that has no IPv6, where every address is 0.0.0.0.
Address bindable(const Address& local);
// The address that this host would send from, if it has a route to `peer`. Nothing is sent.
std::optional<Address> source_toward(const Address& peer);
bool has_route_to(const Address& peer);

}  // namespace holdfast::inline transport
