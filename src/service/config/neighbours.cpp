#include "service/config/neighbours.h"

#include <map>

#include "core/base/neighbours.h"
#include "transport/net/places.h"

namespace holdfast::inline service {
namespace {

std::optional<HostPort> fleet_place(const RelaySettings& relay) {
  const auto listen = parse_host_port(relay.fleet_listen);
  if (!listen || listen->port == 0) return std::nullopt;
  if (!is_wildcard(*listen)) return *listen;
  const auto advertised = parse_advertised(relay.advertise, listen->port);
  if (relay.advertise.empty() || !advertised) return std::nullopt;
  return HostPort{advertised->host, listen->port};
}

}  // namespace

std::vector<std::string> neighbours_of(const RelaySettings& own, const std::vector<RelaySettings>& listed) {
  std::map<RelayId, std::string> places;
  std::vector<RelayId> ids;
  for (const RelaySettings& relay : listed) {
    if (const std::optional<HostPort> place = fleet_place(relay))
      places[ids.emplace_back(RelayId{relay.id.value_or(0)})] = format_host_port(*place);
  }
  std::vector<std::string> picked;
  for (const RelayId id : pick_neighbours(own.id ? RelayId{*own.id} : kRoot, ids))
    picked.push_back(places.at(id));
  return picked;
}

}  // namespace holdfast::inline service
