#include "service/config/neighbours.h"

#include <map>

#include "core/base/neighbours.h"
#include "transport/net/places.h"

namespace holdfast::inline service {
namespace {

std::optional<HostPort> fixed_place(const RelaySettings& relay, const std::string& setting) {
  const auto listen = parse_host_port(setting);
  if (!listen || listen->port == 0) return std::nullopt;
  if (!is_wildcard(*listen)) return *listen;
  const auto advertised = parse_advertised(relay.advertise, listen->port);
  if (relay.advertise.empty() || !advertised) return std::nullopt;
  return HostPort{advertised->host, listen->port};
}

// `name` is empty for a relay that is not to be picked.
std::vector<std::string> pick(RelayId own, const std::vector<RelaySettings>& listed, const auto& name) {
  std::map<RelayId, std::string> names;
  std::vector<RelayId> ids;
  for (const RelaySettings& relay : listed) {
    if (const std::string its = name(relay); !its.empty())
      names[ids.emplace_back(RelayId{relay.id.value_or(0)})] = its;
  }
  std::vector<std::string> picked;
  for (const RelayId id : pick_neighbours(own, ids)) picked.push_back(names.at(id));
  return picked;
}

}  // namespace

std::vector<std::string> neighbours_of(const RelaySettings& own, const std::vector<RelaySettings>& listed) {
  return pick(own.id ? RelayId{*own.id} : kRoot, listed, [](const RelaySettings& relay) {
    const std::optional<HostPort> place = fixed_place(relay, relay.fleet_listen);
    return place ? format_host_port(*place) : "";
  });
}

std::vector<std::string> urls_of_portless(const std::vector<RelaySettings>& listed) {
  return pick(kRoot, listed, [](const RelaySettings& relay) -> std::string {
    const std::optional<HostPort> place = fixed_place(relay, relay.listen);
    if (!place || fixed_place(relay, relay.fleet_listen)) return "";
    if (relay.certificate.empty()) return "http://" + format_host_port(*place);
    return "https://" + format_host_port(parse_advertised(relay.advertise, place->port).value_or(*place));
  });
}

}  // namespace holdfast::inline service
