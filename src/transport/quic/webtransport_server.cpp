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
#include "transport/quic/packer.h"
#include "transport/quic/server_connection.h"
#include "transport/quic/server_credentials.h"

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
    if (peer == nullptr && pass_on(from, packet)) return;
    if (peer == nullptr)
      return is_long ? gate_.on_packet(now, from, packet) : ended_.on_packet(now, from, packet);
    prefetch_bytes(peer, kBusyPeerBytes);
    if (is_long && peer->connection.awaits_hello()) return gate_.on_rest_of_hello(now, from, packet);
    read(now, *peer, from, packet);
  }

  void prefetch_for(ByteView packet) {
    const auto found = packet.size() > kServerIdBytes ? routes_.find(route_key(&packet[1])) : routes_.end();
    if (found == routes_.end() || found->second.session == nullptr) return;
    prefetch_bytes(found->second.peer, kBusyPeerBytes);
    found->second.session->prefetch_for_reading();
  }

  void send(Instant now, ConnectionId id, ByteView head, ByteView body, std::optional<std::uint64_t> kin) {
    const std::size_t size = head.size() + body.size();
    const bool may_share = kin && size <= quic::Packer::kLargestMessage;
    if (id != packed_for_ || !may_share || packer_.is_full()) send_packed(now);
    Peer* peer = find(id);
    if (peer == nullptr) return;
    prefetch_bytes(peer, kBusyPeerBytes);
    if (!peer->open()) return;
    if (may_share) {
      packed_for_ = id;
      packer_.add(head, body, *kin);
    } else if (size <= kMaxMessageBytes) {
      send_datagram(now, *peer, head, body, {});
    } else {
      ++counters_.unsent_messages;
    }
  }

  void send_packed(Instant now) {
    if (packer_.is_empty()) return;
    Peer& peer = *find(packed_for_);
    const auto send = [&](ByteView frames, ByteView last) { send_datagram(now, peer, last, {}, frames); };
    packer_.empty_into(std::ref(send), kMaxMessageBytes);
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
      routes_.at(route_key(peer->server_id.data)).session = &session;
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

  [[nodiscard]] bool has_waiting_hellos() const { return gate_.has_work(); }

  Instant poll(Instant now) {
    send_packed(now);
    const Instant next_handshake = gate_.poll(now);
    for (const ConnectionId id : deadlines_.take_due(now)) {
      if (Peer* peer = find(id)) on_timer(now, *peer);
    }
    return std::min(next_handshake, deadlines_.earliest());
  }

  void set_certificate(const Certificate& certificate) {
    credentials_ = quic::make_server_credentials(certificate);
  }

  [[nodiscard]] const WebTransportCounters& counters() const { return counters_; }

  struct Peer {
    Peer(Instant now, State& server, const quic::Arrival& arrival, const ngtcp2_cid& own_id)
        : id(ConnectionId{++server.last_id_}),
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

  void set_siblings(std::uint32_t own_number, SiblingServers& siblings) {
    number_ = static_cast<std::uint8_t>(own_number);
    siblings_ = &siblings;
    last_id_ = std::uint64_t{own_number} << kSiblingShift;
  }

  std::unique_ptr<Peer> move_out(ConnectionId id, std::uint32_t sibling) {
    const Peer* peer = find(id);
    if (peer == nullptr) return nullptr;
    --counters_.pending;
    moved_.emplace(route_key(peer->server_id.data), sibling);
    return unlist(*peer);
  }

  ConnectionId move_in(std::unique_ptr<Peer> peer) {
    const ConnectionId id = peer->id = ConnectionId{++last_id_};
    peer->timer = deadlines_.add(id);
    peer->first_id.clear();
    peer->connection.session()->set_sink(sink_);
    list(std::move(peer));
    return id;
  }

  // Only the server that drew an id can answer for one that has ended.
  void on_passed_packet(Instant now, const Address& from, ByteView packet) {
    if (Peer* peer = route(packet)) read(now, *peer, from, packet);
  }

  void forget_moved(std::uint64_t route) { moved_.erase(route); }

 private:
  struct Route {
    Peer* peer = nullptr;
    // Once it is open. To ask the peer would be to wait for the memory that is to be loaded early.
    const quic::ServerSession* session = nullptr;
  };

  bool pass_on(const Address& from, ByteView packet) {
    ngtcp2_version_cid ids{};
    if (moved_.empty() ||
        ngtcp2_pkt_decode_version_cid(&ids, packet.data(), packet.size(), kServerIdBytes) != 0 ||
        ids.dcidlen != kServerIdBytes)
      return false;
    const auto found = moved_.find(route_key(ids.dcid));
    if (found != moved_.end()) siblings_->pass_on(found->second, from, packet);
    return found != moved_.end();
  }

  Peer* find(ConnectionId id) {
    const auto found = peers_.find(id);
    return found == peers_.end() ? nullptr : found->second.get();
  }

  Peer* find_route(const std::uint8_t* id) {
    const auto found = routes_.find(route_key(id));
    return found == routes_.end() ? nullptr : found->second.peer;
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
    ngtcp2_cid own_id = draw_id(arrival);
    while (find_route(own_id.data) != nullptr || moved_.contains(route_key(own_id.data)))
      own_id = draw_id(arrival);
    ++counters_.handshakes;
    Peer& peer = list(std::make_unique<Peer>(now, *this, arrival, own_id));
    first_routes_.emplace(peer.first_id, &peer);
    return peer;
  }

  [[nodiscard]] ngtcp2_cid draw_id(const quic::Arrival& arrival) const {
    ngtcp2_cid id = quic::draw_server_id(arrival);
    if (siblings_ != nullptr) id.data[0] = number_;
    return id;
  }

  Peer& list(std::unique_ptr<Peer> made) {
    Peer& peer = *made;
    peers_.emplace(peer.id, std::move(made));
    routes_.emplace(route_key(peer.server_id.data), Route{&peer});
    pending_.insert(peer.id);
    ++counters_.pending;
    return peer;
  }

  std::unique_ptr<Peer> unlist(const Peer& peer) {
    std::unique_ptr<Peer> owned = std::move(peers_.at(peer.id));
    deadlines_.remove(peer.timer);
    routes_.erase(route_key(peer.server_id.data));
    first_routes_.erase(peer.first_id);
    pending_.erase(peer.id);
    peers_.erase(peer.id);
    return owned;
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

  void send_datagram(Instant now, Peer& peer, ByteView head, ByteView body, ByteView others) {
    quic::ServerSession& session = *peer.connection.session();
    session.send_datagram(now, head, body, others);
    set_timer(peer, std::max(now, session.deadline()));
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
    send_packed(now);
    --(peer.open() ? counters_.sessions : counters_.pending);
    Bytes closing_packet = peer.connection.close(now);
    if (const quic::ServerSession* session = peer.connection.session()) {
      ended_.add(now, peer.server_id.data, session->peer(), std::move(closing_packet));
    }
    if (siblings_ != nullptr && peer.server_id.data[0] != number_)
      siblings_->stop_passing_on(peer.server_id.data[0], route_key(peer.server_id.data));
    unlist(peer);
  }

  WebTransportLimits limits_;
  PacketSink& sink_;
  SessionListener& listener_;
  WebTransportCounters counters_;
  quic::SharedCredentials credentials_;
  quic::HandshakeGate gate_;
  quic::EndedConnections ended_;
  boost::unordered_flat_map<std::uint64_t, Route> routes_;
  // A tree, because clients choose these keys.
  std::map<std::string, Peer*> first_routes_;
  boost::unordered_flat_map<ConnectionId, std::unique_ptr<Peer>> peers_;
  std::set<ConnectionId> pending_;  // oldest first
  quic::Deadlines deadlines_;
  quic::ByteList inbox_;
  quic::Packer packer_;
  ConnectionId packed_for_{};
  std::uint64_t last_id_ = 0;
  std::uint8_t number_ = 0;
  SiblingServers* siblings_ = nullptr;
  boost::unordered_flat_map<std::uint64_t, std::uint32_t> moved_;  // to which sibling
};

struct MovedSession::Inside {
  std::unique_ptr<WebTransportServer::State::Peer> peer;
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

void WebTransportServer::prefetch_for(ByteView packet) const {
  state_->prefetch_for(packet);
}

void WebTransportServer::send(Instant now, ConnectionId connection, ByteView head, ByteView body,
                              std::optional<std::uint64_t> kin) {
  state_->send(now, connection, head, body, kin);
}

void WebTransportServer::send_packed(Instant now) {
  state_->send_packed(now);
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

bool WebTransportServer::has_waiting_hellos() const {
  return state_->has_waiting_hellos();
}

Instant WebTransportServer::poll(Instant now) {
  return state_->poll(now);
}

void WebTransportServer::set_siblings(std::uint32_t own_number, SiblingServers& siblings) {
  state_->set_siblings(own_number, siblings);
}

std::optional<MovedSession> WebTransportServer::move_out(ConnectionId connection, std::uint32_t sibling) {
  auto inside = std::make_shared<MovedSession::Inside>();
  inside->peer = state_->move_out(connection, sibling);
  if (!inside->peer) return std::nullopt;
  return MovedSession{inside->peer->connection.session()->peer(), std::move(inside)};
}

ConnectionId WebTransportServer::move_in(const MovedSession& moved) {
  return state_->move_in(std::move(moved.inside->peer));
}

void WebTransportServer::on_passed_packet(Instant now, const Address& from, ByteView packet) {
  state_->on_passed_packet(now, from, packet);
}

void WebTransportServer::forget_moved(std::uint64_t route) {
  state_->forget_moved(route);
}

void WebTransportServer::set_certificate(const Certificate& certificate) {
  state_->set_certificate(certificate);
}

WebTransportCounters WebTransportServer::counters() const {
  return state_->counters();
}

}  // namespace holdfast::inline transport
