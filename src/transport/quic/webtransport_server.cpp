#include "transport/quic/webtransport_server.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <set>
#include <utility>

#include "core/base/prefetch.h"
#include "core/base/terms.h"
#include "transport/quic/deadlines.h"
#include "transport/quic/ended_connections.h"
#include "transport/quic/handshake_gate.h"
#include "transport/quic/server_connection.h"

namespace holdfast::inline transport {
namespace {

using quic::kLongHeaderBit;
using quic::kServerIdBytes;
using quic::route_key;

constexpr int kStatusBadRequest = 400;
constexpr int kStatusUnavailable = 503;
// Firefox opens a second connection that never asks for a session.
constexpr Duration kTimeToOpen = 10s;
// What every packet touches of a Peer, beside its keys, lies at its start.
constexpr std::size_t kBusyPeerBytes = 320;

}  // namespace

class WebTransportServer::State {
 public:
  State(const WebTransportLimits& limits, PacketSink& sink, SessionListener& listener)
      : limits_(limits),
        sink_(sink),
        listener_(listener),
        gate_(limits, sink, counters_, std::bind_front(&State::on_hello, this)),
        ended_(sink) {}

  void on_packet(Instant now, const Address& from, ByteView packet) {
    if (packet.size() <= kServerIdBytes) return;
    const bool is_long = (packet[0] & kLongHeaderBit) != 0;
    Peer* peer = route(packet);
    if (peer == nullptr)
      return is_long ? gate_.on_packet(now, from, packet) : ended_.on_packet(now, from, packet);
    prefetch_bytes(peer, kBusyPeerBytes);
    if (is_long && peer->connection.awaits_hello()) return gate_.on_rest_of_hello(now, from, packet);
    read(now, *peer, from, packet);
  }

  void send(Instant now, ConnectionId id, ByteView head, ByteView body) {
    Peer* peer = find(id);
    if (peer == nullptr) return;
    prefetch_bytes(peer, kBusyPeerBytes);
    if (!peer->open()) return;
    if (head.size() + body.size() <= kMaxMessageBytes) {
      quic::ServerSession& session = *peer->connection.session();
      session.send_datagram(now, head, body);
      set_timer(*peer, std::max(now, session.deadline()));
    } else {
      ++counters_.unsent_messages;
    }
  }

  bool answer(Instant now, ConnectionId id, int status) {
    Peer* peer = find(id);
    if (peer == nullptr) return false;
    quic::ServerSession& session = *peer->connection.session();
    session.respond(now, status);
    session.service(now);
    set_timer(*peer, now);
    if (status == kStatusOk) {
      peer->open_by = kNever;
      pending_.erase(id);
      --counters_.pending;
      ++counters_.sessions;
      listener_.on_opened(now, id);
    }
    return true;
  }

  void close(Instant now, ConnectionId id) {
    if (Peer* peer = find(id)) remove(now, *peer);
  }

  void close_all(Instant now) {
    while (!peers_.empty()) remove(now, *peers_.begin()->second);
  }

  Instant poll(Instant now) {
    const Instant next_handshake = gate_.poll(now);
    for (const ConnectionId id : deadlines_.take_due(now)) {
      if (Peer* peer = find(id)) on_timer(now, *peer);
    }
    return std::min(next_handshake, deadlines_.earliest());
  }

  void set_certificate(const Certificate& certificate) {
    credentials_ = make_credentials(certificate.chain_pem, certificate.key_pem);
  }

  [[nodiscard]] const WebTransportCounters& counters() const { return counters_; }

 private:
  struct Peer {
    Peer(Instant now, State& server, const quic::Arrival& arrival, const ngtcp2_cid& own_id)
        : id(ConnectionId{++server.counters_.handshakes}),
          timer(server.deadlines_.add(id)),
          open_by(now + kTimeToOpen),
          connection(now, server.sink_, server.credentials_, arrival,
                     {own_id, server.ended_.reset_token(own_id.data)}, server.limits_.packets_per_key),
          server_id(own_id),
          first_id(arrival.header.dcid.data, arrival.header.dcid.data + arrival.header.dcid.datalen) {}

    [[nodiscard]] bool open() const { return open_by == kNever; }

    ConnectionId id;
    quic::Deadlines::Slot timer;
    Instant open_by;
    quic::ServerConnection connection;
    ngtcp2_cid server_id;
    std::string first_id;  // of the client's choosing
  };

  Peer* find(ConnectionId id) {
    const auto found = peers_.find(id);
    return found == peers_.end() ? nullptr : found->second.get();
  }

  Peer* find_route(const std::uint8_t* id) {
    const auto found = routes_.find(route_key(id));
    return found == routes_.end() ? nullptr : found->second;
  }

  Peer* route(ByteView packet) {
    if ((packet[0] & kLongHeaderBit) == 0) return find_route(&packet[1]);
    ngtcp2_version_cid ids{};
    if (ngtcp2_pkt_decode_version_cid(&ids, packet.data(), packet.size(), kServerIdBytes) != 0)
      return nullptr;
    if (Peer* peer = ids.dcidlen == kServerIdBytes ? find_route(ids.dcid) : nullptr) return peer;
    const auto found = first_routes_.find(std::string(ids.dcid, ids.dcid + ids.dcidlen));
    return found == first_routes_.end() ? nullptr : found->second;
  }

  bool on_hello(Instant now, const quic::Arrival& arrival, ByteView packet) {
    if (Peer* started = route(packet)) {
      read(now, *started, arrival.from, packet);
      return false;
    }
    if (!pending_.empty() && pending_.size() >= limits_.max_pending) {
      ++counters_.shed_handshakes;
      close(now, *pending_.begin());
    }
    Peer& peer = add_peer(now, arrival);
    peer.connection.read(now, arrival.from, packet, inbox_);
    if (peer.connection.needs_retry()) {
      gate_.send_retry(now, arrival);
      remove(now, peer);
    } else {
      set_timer(peer, now);
    }
    return true;
  }

  Peer& add_peer(Instant now, const quic::Arrival& arrival) {
    ngtcp2_cid own_id = quic::draw_server_id(arrival);
    while (find_route(own_id.data) != nullptr) own_id = quic::draw_server_id(arrival);
    auto made = std::make_unique<Peer>(now, *this, arrival, own_id);
    Peer& peer = *made;
    peers_.emplace(peer.id, std::move(made));
    routes_.emplace(route_key(own_id.data), &peer);
    first_routes_.emplace(peer.first_id, &peer);
    pending_.insert(peer.id);
    ++counters_.pending;
    return peer;
  }

  void read(Instant now, Peer& peer, const Address& from, ByteView packet) {
    const ConnectionId id = peer.id;
    inbox_.clear();
    peer.connection.read(now, from, packet, inbox_);
    quic::ServerSession* session = peer.connection.session();
    if (!peer.open()) {
      set_timer(peer, now);
      if (session != nullptr) read_request(now, peer, *session);
      return;
    }
    set_timer(peer, std::max(now, session->deadline()));
    // The listener may close the connection at any message.
    for (std::size_t i = 0; i < inbox_.size() && (i == 0 || peers_.contains(id)); ++i) {
      listener_.on_message(now, id, inbox_[i]);
    }
  }

  void read_request(Instant now, Peer& peer, quic::ServerSession& session) {
    const std::optional<quic::Headers> request = session.take_request();
    if (!request || session.ended()) return;
    const ConnectionId id = peer.id;
    int status = kStatusUnavailable;
    if (!session.can_carry_messages()) {
      // The viewer turns to WebSocket at once, where it would otherwise lose every full piece.
      status = kStatusBadRequest;
    } else if (counters_.sessions < limits_.max_sessions) {
      status = listener_.authorise(id, session.peer(), request->path, request->origin);
    }
    if (status != kStatusLater) answer(now, id, status);
  }

  void set_timer(const Peer& peer, Instant due) { deadlines_.set(peer.timer, due); }

  void on_timer(Instant now, Peer& peer) {
    const Instant due = peer.connection.service(now);
    if (peer.connection.ended() || now >= peer.open_by) return lose(now, peer);
    set_timer(peer, std::max(std::min(due, peer.open_by), now + 1us));
  }

  void lose(Instant now, Peer& peer) {
    const ConnectionId id = peer.id;
    const bool was_open = peer.open();
    if (peer.connection.failed()) ++counters_.failed_connections;
    remove(now, peer);
    if (was_open) listener_.on_closed(now, id);
  }

  void remove(Instant now, Peer& peer) {
    const ConnectionId id = peer.id;
    --(peer.open() ? counters_.sessions : counters_.pending);
    Bytes closing_packet = peer.connection.close(now);
    if (const quic::ServerSession* session = peer.connection.session()) {
      ended_.add(now, peer.server_id.data, session->peer(), std::move(closing_packet));
    }
    deadlines_.remove(peer.timer);
    routes_.erase(route_key(peer.server_id.data));
    first_routes_.erase(peer.first_id);
    pending_.erase(id);
    peers_.erase(id);
  }

  WebTransportLimits limits_;
  PacketSink& sink_;
  SessionListener& listener_;
  WebTransportCounters counters_;
  quic::SharedCredentials credentials_;
  quic::HandshakeGate gate_;
  quic::EndedConnections ended_;
  boost::unordered_flat_map<std::uint64_t, Peer*> routes_;
  // A tree, because clients choose these keys.
  std::map<std::string, Peer*> first_routes_;
  boost::unordered_flat_map<ConnectionId, std::unique_ptr<Peer>> peers_;
  std::set<ConnectionId> pending_;  // oldest first
  quic::Deadlines deadlines_;
  quic::ByteList inbox_;
};

WebTransportServer::WebTransportServer(const WebTransportLimits& limits, const Certificate& certificate,
                                       PacketSink& sink, SessionListener& listener)
    : state_(std::make_unique<State>(limits, sink, listener)) {
  set_certificate(certificate);
}

WebTransportServer::~WebTransportServer() = default;

void WebTransportServer::on_packet(Instant now, const Address& from, ByteView packet) {
  state_->on_packet(now, from, packet);
}

void WebTransportServer::send(Instant now, ConnectionId connection, ByteView head, ByteView body) {
  state_->send(now, connection, head, body);
}

bool WebTransportServer::answer(Instant now, ConnectionId connection, int status) {
  return state_->answer(now, connection, status);
}

void WebTransportServer::close(Instant now, ConnectionId connection) {
  state_->close(now, connection);
}

void WebTransportServer::close_all(Instant now) {
  state_->close_all(now);
}

Instant WebTransportServer::poll(Instant now) {
  return state_->poll(now);
}

void WebTransportServer::set_certificate(const Certificate& certificate) {
  state_->set_certificate(certificate);
}

WebTransportCounters WebTransportServer::counters() const {
  return state_->counters();
}

}  // namespace holdfast::inline transport
