#include "service/server/own_address.h"

#include <stdexcept>

#include "transport/net/places.h"

namespace holdfast::inline service {
namespace {

// What Debian's installer writes in /etc/hosts for a host with no fixed address.
constexpr std::string_view kStandIn = "127.0.1.1";
// No network has it (RFC 5737), so the way to it is the default route.
constexpr std::string_view kAnyOtherHost = "203.0.113.1:1";

}  // namespace

tl::expected<Address, std::string> find_own_address(const HostPort& place, const ServerSettings& settings,
                                                    const Address& known) {
  auto named = resolve_address(place, known);
  if (!named || !is_loopback(*named) || is_loopback(place)) return named;
  // The name leads to loopback only on this host. In a hall each caller resolves it, here or elsewhere.
  if (!settings.is_of_campus())
    return format_ip(*named) == kStandIn ? resolve_address(HostPort{"0.0.0.0", place.port}) : named;
  std::vector<std::string> peers = settings.control;
  if (format_ip(*named) == kStandIn) peers.emplace_back(kAnyOtherHost);
  for (const std::string& peer : peers) {
    auto address = resolve_address(peer);
    if (!address && &peer == &peers.back()) return address;
    const std::optional<Address> source = address ? source_toward(*address) : std::nullopt;
    if (source && !is_loopback(*source)) return Address{source->ip, place.port};
  }
  if (format_ip(*named) != kStandIn) return named;
  return tl::unexpected('"' + place.host + "\" is 127.0.1.1 here, and this host has no route to another");
}

Address own_address(std::string_view name, const std::string& text, const ServerSettings& settings) {
  const auto address = parse_host_port(text).and_then(
      [&](const HostPort& place) { return find_own_address(place, settings); });
  if (!address) throw std::runtime_error(std::string(name) + ": " + address.error());
  return *address;
}

}  // namespace holdfast::inline service
