#include "quic/webtransport_server.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstring>
#include <map>
#include <queue>
#include <set>
#include <utility>

#include "base/terms.h"
#include "quic/connection.h"
#include "quic/handshake_gate.h"

namespace holdfast {
namespace {

using quic::kServerIdBytes;

constexpr int kStatusNotFound = 404;
constexpr int kStatusUnavailable = 503;
constexpr std::uint8_t kLongHeaderBit = 0x80;
// Firefox opens a second connection that never asks for a session.
constexpr Duration kTimeToOpen = 10s;
// An ACK waits this long for a datagram to ride on, and at 30 frames a second one comes.
constexpr Duration kAckWait = quic::kServerMaxAckDelay - 5ms;
// A session that carries only datagrams has nothing to send again, so its timers can run late.
constexpr Duration kSettledServicePeriod = 500ms;
// Longer than the validation of a new address takes.
constexpr Duration kTimeToSettle = 3s;
// Until its address is proved, a peer may be sent this many times what it sent (RFC 9000, section 8).
constexpr std::uint64_t kAmplification = 3;

// A connection id of ours, as a number.
std::uint64_t route_key(const std::uint8_t* id) {
  std::uint64_t key = 0;
  static_assert(sizeof(key) == kServerIdBytes);
  std::memcpy(&key, id, sizeof(key));
  return key;
}

}  // namespace

class WebTransportServer::State {
 public:
  State(const WebTransportLimits& limits, PacketSink& sink, SessionListener& listener)
      : limits_(limits),
        sink_(sink),
        listener_(listener),
        gate_(limits, sink, counters_, std::bind_front(&State::start_handshake, this)) {}

  void on_packet(Instant now, const Address& from, ByteView packet) {
    if (packet.size() <= kServerIdBytes) return;
    if (Peer* peer = route(packet)) {
      read(now, *peer, from, packet);
    } else if ((packet[0] & kLongHeaderBit) != 0) {
      gate_.on_packet(now, from, packet);
    }
  }

  void send(Instant now, ConnectionId id, ByteView head, ByteView body) {
    Peer* peer = find(id);
    if (peer == nullptr || !peer->open) return;
    if (head.size() + body.size() <= kMaxMessageBytes && peer->connection.send_datagram(now, head, body)) {
      peer->ack_due = kNever;
    } else {
      ++counters_.unsent_messages;
    }
    if (!peer->settled(now)) wake_at(*peer, now);
  }

  void close(Instant now, ConnectionId id) {
    if (Peer* peer = find(id)) remove(now, *peer);
  }

  void close_all(Instant now) {
    while (!peers_.empty()) remove(now, *peers_.begin()->second);
  }

  Instant poll(Instant now) {
    const Instant next_handshake = gate_.poll(now);
    while (!timers_.empty() && timers_.top().first <= now) {
      const auto [due, id] = timers_.top();
      timers_.pop();
      Peer* peer = find(id);
      if (peer != nullptr && peer->timer == due) on_timer(now, *peer);
    }
    return std::min(next_handshake, timers_.empty() ? kNever : timers_.top().first);
  }

  void set_certificate(const Certificate& certificate) {
    credentials_ = make_credentials(certificate.chain_pem, certificate.key_pem);
  }

  [[nodiscard]] const WebTransportCounters& counters() const { return counters_; }

 private:
  struct Peer final : quic::Connection::Owner {
    Peer(Instant now, State& owner, const quic::Arrival& arrival)
        : server(owner),
          id(ConnectionId{++owner.counters_.handshakes}),
          address(arrival.from),
          open_by(now + kTimeToOpen),
          first_id(arrival.header.dcid.data, arrival.header.dcid.data + arrival.header.dcid.datalen),
          connection(now, *this, quic::TlsSession::for_server(owner.credentials_), arrival) {}

    // A packet lost now would cost a join a timeout, so each goes twice while that is allowed.
    void send_packet(const Address& to, ByteView packet) override {
      if (open) return server.sink_.send_packet(to, packet);
      const std::uint64_t allowance = kAmplification * received_bytes;
      const bool proved = connection.established();
      if (!proved && sent_twice && sent_bytes + packet.size() > allowance) return;
      sent_bytes += packet.size();
      server.sink_.send_packet(to, packet);
      server.flight_.add(packet);
    }

    void repeat_flight() {
      const quic::ByteList& flight = server.flight_;
      for (std::size_t i = 0; i < flight.size(); ++i) {
        if (!connection.established() &&
            sent_bytes + flight[i].size() > (kAmplification - 1) * received_bytes)
          break;
        sent_bytes += flight[i].size();
        sent_twice = true;
        server.sink_.send_packet(address, flight[i]);
      }
    }

    ngtcp2_cid issue_id() override {
      ngtcp2_cid issued{.datalen = kServerIdBytes};
      do {
        quic::fill_random({issued.data, issued.datalen});
      } while (!server.routes_.emplace(route_key(issued.data), this).second);
      routes.push_back(route_key(issued.data));
      return issued;
    }

    void retire_id(const ngtcp2_cid& retired) override {
      server.routes_.erase(route_key(retired.data));
      std::erase(routes, route_key(retired.data));
    }

    [[nodiscard]] bool settled(Instant now) const {
      return open && now >= settled_at && !connection.streams_busy() && !connection.failed();
    }

    State& server;
    ConnectionId id;
    bool open = false;
    bool sent_twice = false;
    Address address;
    Instant timer = kNever;  // its live entry in timers_
    Instant service_due = kNever;
    Instant ack_due = kNever;
    Instant settled_at = kLongAgo;
    Instant open_by;
    std::uint64_t received_bytes = 0;
    std::uint64_t sent_bytes = 0;
    std::string first_id;  // of the client's choosing
    std::vector<std::uint64_t> routes;
    quic::Connection connection;
  };

  using Timer = std::pair<Instant, ConnectionId>;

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

  bool start_handshake(Instant now, const quic::Arrival& arrival, ByteView packet) {
    if (Peer* started = route(packet)) {
      read(now, *started, arrival.from, packet);
      return false;
    }
    if (!pending_.empty() && pending_.size() >= limits_.max_pending) {
      ++counters_.shed_handshakes;
      close(now, *pending_.begin());
    }
    auto made = std::make_unique<Peer>(now, *this, arrival);
    Peer& peer = *made;
    peers_.emplace(peer.id, std::move(made));
    first_routes_.emplace(peer.first_id, &peer);
    pending_.insert(peer.id);
    ++counters_.pending;
    inbox_.clear();
    peer.received_bytes += packet.size();
    peer.connection.read(now, arrival.from, packet, inbox_);
    if (peer.connection.needs_retry()) {
      gate_.send_retry(now, arrival);
      remove(now, peer);
    } else {
      wake_at(peer, now);
    }
    return true;
  }

  void read(Instant now, Peer& peer, const Address& from, ByteView packet) {
    const ConnectionId id = peer.id;
    inbox_.clear();
    peer.connection.read(now, from, packet, inbox_);
    if (from == peer.address) {
      peer.received_bytes += packet.size();
    } else if (peer.open) {
      peer.address = from;
      peer.settled_at = now + kTimeToSettle;
    }
    if (peer.settled(now)) {
      peer.ack_due = std::min(peer.ack_due, now + kAckWait);
      set_timer(peer, peer.ack_due);
    } else {
      wake_at(peer, now);
    }
    if (!peer.open) return answer_request(now, peer);
    // The listener may close the connection at any message.
    for (std::size_t i = 0; i < inbox_.size() && (i == 0 || peers_.contains(id)); ++i) {
      listener_.on_message(now, id, inbox_[i]);
    }
  }

  void answer_request(Instant now, Peer& peer) {
    const std::optional<quic::Headers> request = peer.connection.take_headers();
    if (!request || peer.connection.failed()) return;
    const ConnectionId id = peer.id;
    int status = kStatusUnavailable;
    if (request->method != "CONNECT" || request->protocol != "webtransport") {
      status = kStatusNotFound;
    } else if (counters_.sessions < limits_.max_sessions) {
      status = listener_.authorise(id, peer.address, request->path, request->origin);
      if (!peers_.contains(id)) return;
    }
    peer.connection.respond(status, status != kStatusOk);
    if (status != kStatusOk) return;
    service(now, peer);
    peer.open = true;
    pending_.erase(id);
    --counters_.pending;
    ++counters_.sessions;
    listener_.on_opened(now, id);
  }

  void service(Instant now, Peer& peer) {
    flight_.clear();
    peer.connection.service(now);
    peer.repeat_flight();
  }

  void wake_at(Peer& peer, Instant due) {
    peer.service_due = std::min(peer.service_due, due);
    set_timer(peer, due);
  }

  void set_timer(Peer& peer, Instant due) {
    if (due >= peer.timer) return;
    peer.timer = due;
    timers_.emplace(due, peer.id);
  }

  void on_timer(Instant now, Peer& peer) {
    peer.timer = kNever;
    if (std::min(peer.service_due, peer.ack_due) <= now) {
      service(now, peer);
      if (peer.connection.failed() || (!peer.open && now >= peer.open_by)) return lose(now, peer);
      peer.ack_due = kNever;
      peer.service_due =
          peer.settled(now) ? now + kSettledServicePeriod : std::max(peer.connection.deadline(), now + 1us);
      if (!peer.open) peer.service_due = std::min(peer.service_due, peer.open_by);
    }
    set_timer(peer, std::min(peer.service_due, peer.ack_due));
  }

  void lose(Instant now, Peer& peer) {
    const ConnectionId id = peer.id;
    const bool was_open = peer.open;
    if (peer.connection.failed() && !peer.connection.left()) ++counters_.failed_connections;
    remove(now, peer);
    if (was_open) listener_.on_closed(now, id);
  }

  void remove(Instant now, Peer& peer) {
    const ConnectionId id = peer.id;
    --(peer.open ? counters_.sessions : counters_.pending);
    // Nothing is kept to answer a peer that missed the close, so that goes twice too.
    peer.open = false;
    flight_.clear();
    peer.connection.close(now);
    peer.repeat_flight();
    for (const std::uint64_t key : peer.routes) routes_.erase(key);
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
  boost::unordered_flat_map<std::uint64_t, Peer*> routes_;
  // A tree, because clients choose these keys.
  std::map<std::string, Peer*> first_routes_;
  boost::unordered_flat_map<ConnectionId, std::unique_ptr<Peer>> peers_;
  std::set<ConnectionId> pending_;  // oldest first
  std::priority_queue<Timer, std::vector<Timer>, std::greater<>> timers_;
  quic::ByteList inbox_;
  quic::ByteList flight_;  // what one peer with no session has just been sent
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

}  // namespace holdfast
