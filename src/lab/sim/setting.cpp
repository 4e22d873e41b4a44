#include "lab/sim/setting.h"

#include <charconv>
#include <cstring>

#include "core/base/invariant.h"
#include "lab/world/own_clock.h"
#include "lab/world/tcp_model.h"

namespace holdfast::inline lab::sim {
namespace {

constexpr std::uint8_t kPrivatePrefix = 0xfd;
constexpr std::string_view kHostPrefix = "relay-";
// As long as the two hashes of pinned certificates, so that messages that list relays have their real size.
constexpr std::size_t kHashesBytes = 87;

}  // namespace

std::shared_ptr<const Bulletin> first_simulated_bulletin(const World& world) {
  if (!world.names_lectures()) return std::make_shared<Bulletin>();
  return std::make_shared<Bulletin>(first_bulletin(
      world, kSimulatedStart, {address_of, [&](RelayId relay) { return listed_contact(world, relay); }}));
}

std::unique_ptr<Endpoint> Setting::make_endpoint(Side side, bool tcp, std::uint32_t viewer, RelayId relay,
                                                 TrueTime now, EndpointHost& host) const {
  if (!tcp) return real_quic ? make_real_quic(side, now, host) : make_quic_model(side, now, host);
  const ViewerPlan& plan = world.viewers()[viewer];
  const double mbps = side == Side::kViewer ? plan.up_mbps : plan.down_mbps;
  return make_websocket(side, now, host, TcpEnd::window_for(mbps, 2 * propagation(viewer, relay)));
}

Address address_of(Party server) {
  Address address{.ip = {kPrivatePrefix, raw(server.role)}, .port = 7000};
  std::memcpy(&address.ip[12], &server.index, sizeof(server.index));
  return address;
}

Party server_at(const Address& address) {
  invariant(address.ip[0] == kPrivatePrefix, "a core sends only to addresses that it was given");
  Party server{static_cast<Party::Role>(address.ip[1])};
  std::memcpy(&server.index, &address.ip[12], sizeof(server.index));
  return server;
}

std::string contact_of(RelayId relay, std::uint8_t certificate) {
  return std::string(kHostPrefix) + std::to_string(raw(relay)) + ":4433#" +
         std::string(kHashesBytes, static_cast<char>('h' + certificate));
}

std::string listed_contact(const World& world, RelayId relay) {
  const std::string contact = contact_of(relay);
  return world.scenario().own_certificates ? contact.substr(0, contact.find('#')) : contact;
}

std::uint8_t certificate_at(std::string_view contact) {
  if (contact.find('#') == std::string_view::npos) return UINT8_MAX;  // no pin, which suits no relay's own
  return static_cast<std::uint8_t>(contact.back() - 'h');
}

RelayId relay_at(std::string_view contact) {
  invariant(contact.starts_with(kHostPrefix), "a viewer connects only to contacts that it was given");
  std::uint32_t id = 0;
  std::from_chars(contact.data() + kHostPrefix.size(), contact.data() + contact.size(), id);
  return RelayId{id};
}

}  // namespace holdfast::inline lab::sim
