#include "transport/endpoint/quic_endpoint.h"

#include <algorithm>
#include <utility>

#include "transport/endpoint/steering.h"
#include "transport/net/clock.h"

namespace holdfast::inline transport {
namespace {

// As much as a socket keeps for a thread that is behind.
constexpr std::size_t kMaxUnreadBytes = 4 << 20;

WebTransportLimits on_real_time(WebTransportLimits limits) {
  limits.cpu_time = [] { return thread_cpu_time(); };
  return limits;
}

}  // namespace

// What one turn has for a sibling.
struct QuicEndpoint::Parcel {
  struct Packet {
    Address from;
    std::optional<Address> reached_at;
    std::size_t size = 0;
  };
  struct Session {
    std::optional<Address> reached_at;
    MovedSession moved;
    Arrival on_arrival;
  };

  std::vector<Session> sessions;
  std::vector<Packet> packets;
  Bytes bytes;
  std::vector<std::uint64_t> ended_routes;
};

QuicEndpoint::QuicEndpoint(EventLoop& loop, UdpSocket socket, const Certificate& certificate,
                           SessionListener& listener, const WebTransportLimits& limits)
    : loop_(loop), socket_(std::move(socket)), server_(on_real_time(limits), certificate, *this, listener) {
  loop_.set_round_spacing(kRound);
  loop_.watch(socket_.descriptor(), [this] {
    now_ = monotonic_now();
    socket_.receive([this](const Address& from, ByteView packet) { server_.on_packet(now_, from, packet); },
                    [this](ByteView packet) { server_.prefetch_for(packet); });
    post_parcels();
  });
}

QuicEndpoint::~QuicEndpoint() {
  loop_.unwatch(socket_.descriptor());
  server_.close_all(monotonic_now());
  socket_.flush();
}

void QuicEndpoint::send(ConnectionId connection, ByteView head, ByteView body,
                        std::optional<std::uint64_t> kin) {
  if (now_ == kLongAgo) now_ = monotonic_now();
  server_.send(now_, connection, head, body, kin);
}

void QuicEndpoint::close(ConnectionId connection) {
  server_.close(monotonic_now(), connection);
}

Instant QuicEndpoint::flush(Instant now) {
  // The viewers' packets do not wait for handshakes.
  server_.send_packed(now);
  socket_.flush();
  const std::uint32_t sessions = server_.counters().sessions;
  const Instant due = server_.poll(now);
  socket_.flush();
  post_parcels();
  now_ = kLongAgo;
  door_full_from_ = server_.has_waiting_hellos() ? std::min(door_full_from_, now) : kNever;
  // Handshakes that wait take the time between rounds.
  loop_.set_round_spacing(server_.has_waiting_hellos() ? Duration{} : kRound);
  if (server_.has_waiting_hellos() || server_.counters().pending > 0) loop_.keep_pace({});
  return server_.counters().sessions == sessions ? due : now;
}

void QuicEndpoint::join(const std::vector<QuicEndpoint*>& siblings) {
  if (siblings.size() == 1) return;
  for (std::uint32_t number = 0; number < siblings.size(); ++number) {
    QuicEndpoint& each = *siblings[number];
    each.siblings_ = siblings;
    each.parcels_.resize(siblings.size());
    each.server_.set_siblings(number, each);
  }
}

void QuicEndpoint::deal_among(std::uint32_t siblings) {
  if (std::exchange(dealt_among_, siblings) != siblings) steer(socket_, siblings, siblings_.size());
}

void QuicEndpoint::hand_over(ConnectionId connection, std::uint32_t sibling, Arrival on_arrival) {
  departures_.push_back({connection, sibling, std::move(on_arrival)});
}

void QuicEndpoint::pass_on(std::uint32_t sibling, const Address& from, ByteView packet) {
  Parcel& parcel = parcel_for(sibling);
  if (siblings_[sibling]->unread_bytes_ + parcel.bytes.size() > kMaxUnreadBytes) return;
  parcel.packets.push_back({from, socket_.reached_at(from), packet.size()});
  parcel.bytes.insert(parcel.bytes.end(), packet.begin(), packet.end());
}

void QuicEndpoint::stop_passing_on(std::uint32_t sibling, std::uint64_t route) {
  parcel_for(sibling).ended_routes.push_back(route);
}

QuicEndpoint::Parcel& QuicEndpoint::parcel_for(std::uint32_t sibling) {
  std::shared_ptr<Parcel>& parcel = parcels_.at(sibling);
  if (!parcel) parcel = std::make_shared<Parcel>();
  return *parcel;
}

void QuicEndpoint::post_parcels() {
  for (auto& [connection, sibling, on_arrival] : std::exchange(departures_, {})) {
    if (std::optional<MovedSession> moved = server_.move_out(connection, sibling)) {
      parcel_for(sibling).sessions.push_back(
          {socket_.reached_at(moved->peer), *std::move(moved), std::move(on_arrival)});
    }
  }
  for (std::size_t number = 0; number < parcels_.size(); ++number) {
    std::shared_ptr<Parcel>& parcel = parcels_[number];
    if (!parcel) continue;
    QuicEndpoint& sibling = *siblings_[number];
    const std::size_t bytes = parcel->bytes.size();
    sibling.unread_bytes_ += bytes;
    if (sibling.loop_.post([&sibling, parcel] { sibling.unpack(*parcel); })) {
      parcel = nullptr;
    } else {
      sibling.unread_bytes_ -= bytes;
    }
  }
}

void QuicEndpoint::unpack(Parcel& parcel) {
  now_ = monotonic_now();
  for (auto& [reached_at, moved, on_arrival] : std::exchange(parcel.sessions, {})) {
    if (reached_at) socket_.set_reached_at(moved.peer, *reached_at);
    const ConnectionId connection = server_.move_in(moved);
    on_arrival(connection);
    server_.answer(now_, connection, kStatusOk);
  }
  ByteView rest = parcel.bytes;
  for (const auto& [from, reached_at, size] : parcel.packets) {
    if (reached_at) socket_.set_reached_at(from, *reached_at);
    server_.on_passed_packet(now_, from, rest.first(size));
    rest = rest.subspan(size);
  }
  unread_bytes_ -= parcel.bytes.size();
  for (const std::uint64_t route : parcel.ended_routes) server_.forget_moved(route);
}

void QuicEndpoint::send_packet(const Address& to, ByteView packet) {
  socket_.send(to, packet);
}

}  // namespace holdfast::inline transport
