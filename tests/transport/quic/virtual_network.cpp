#include "virtual_network.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace holdfast {

VirtualNetwork::Client::Client(VirtualNetwork& owner, const WebTransportTarget& target)
    : network(owner), session(owner.now, target, *this) {}

void VirtualNetwork::Client::send_packet(ByteView packet) {
  ++network.packets_up;
  network.bytes_up += packet.size();
  network.carry({.to_server = true, .client = address, .packet = Bytes(packet.begin(), packet.end())});
}

void VirtualNetwork::Client::on_message(Instant at, ByteView message) {
  messages.emplace_back(message.begin(), message.end());
  last_message = at;
}

VirtualNetwork::VirtualNetwork(const LinkTerms& link_terms, const WebTransportLimits& limits)
    : link(link_terms), server(limits, certificate, *this, *this), random_(link_terms.seed) {}

WebTransportTarget VirtualNetwork::target() const {
  return {.contact = {.place = {.host = "127.0.0.1", .port = 443}, .hashes = {certificate.hash}}};
}

VirtualNetwork::Client& VirtualNetwork::connect() {
  return connect(target());
}

VirtualNetwork::Client& VirtualNetwork::connect(const WebTransportTarget& target) {
  Client& client = *clients_.emplace_back(std::make_unique<Client>(*this, target));
  rebind(client);
  return client;
}

ConnectionId VirtualNetwork::open(Client& client) {
  for (const Instant limit = now + 20s; !client.opened && now < limit;) run_for(1ms);
  EXPECT_TRUE(client.opened) << client.session.failure();
  return authorised_[client.address];
}

void VirtualNetwork::rebind(Client& client, std::optional<Address> to) {
  by_address_.erase(client.address);
  client.address = to.value_or(loopback_address(next_port_++));
  by_address_[client.address] = &client;
}

void VirtualNetwork::run_for(Duration span) {
  const Instant end = now + span;
  for (const auto& client : clients_) client->due = kLongAgo;
  for (Instant next = poll(); next <= end; next = poll()) {
    now = std::max(now, next);
    // One packet at a time, as a link with jitter delivers them.
    if (flights_.empty() || flights_.begin()->first > now) continue;
    const Flight flight = std::move(flights_.extract(flights_.begin()).mapped());
    if (flight.to_server) {
      server.on_packet(now, flight.client, flight.packet);
    } else if (const auto found = by_address_.find(flight.client); found != by_address_.end()) {
      found->second->session.on_packet(now, flight.packet);
      found->second->due = kLongAgo;
    }
  }
  now = end;
}

Instant VirtualNetwork::poll() {
  Instant next = server.poll(now);
  for (const auto& client : clients_) {
    if (client->due <= now) client->due = client->session.poll(now);
    next = std::min(next, client->due);
  }
  return flights_.empty() ? next : std::min(next, flights_.begin()->first);
}

void VirtualNetwork::carry(Flight flight) {
  EXPECT_LE(flight.packet.size(), 1232U);
  const Filter& filter = flight.to_server ? upward : downward;
  if (random_.unit() < link.loss || (filter && !filter(flight.packet))) return;
  flights_.emplace(now + link.round_trip / 2, std::move(flight));
}

void VirtualNetwork::send_packet(const Address& to, ByteView packet) {
  ++packets_down;
  bytes_down += packet.size();
  carry({.client = to, .packet = Bytes(packet.begin(), packet.end())});
}

int VirtualNetwork::authorise(ConnectionId connection, const Address& from, std::string_view path,
                              std::string_view /*origin*/) {
  authorised_[from] = connection;
  paths.emplace_back(path);
  return status;
}

void VirtualNetwork::on_opened(Instant /*at*/, ConnectionId connection) {
  EXPECT_TRUE(sessions.emplace(connection, Session{}).second);
}

void VirtualNetwork::on_message(Instant at, ConnectionId connection, ByteView message) {
  Session& session = sessions.at(connection);
  session.messages.emplace_back(message.begin(), message.end());
  session.last_message = at;
  if (on_server_message) on_server_message(connection);
}

void VirtualNetwork::on_closed(Instant /*at*/, ConnectionId connection) {
  EXPECT_FALSE(std::exchange(sessions.at(connection).closed, true));
}

}  // namespace holdfast
