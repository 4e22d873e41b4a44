#pragma once

#include <atomic>
#include <vector>

#include "transport/net/event_loop.h"
#include "transport/net/udp_socket.h"
#include "transport/quic/webtransport_server.h"

namespace holdfast::inline transport {

// A WebTransport listener on one UDP socket. It and its listener belong to the loop's thread, whose rounds it
// spaces a little apart. The loop's turn must end with flush(), after whatever sends:
//
//   loop.run([&](Instant now) {
//     const Instant due = relay.poll(now);
//     return std::min(due, endpoint.flush(now));
//   });
//
// Several threads may each have one on steered sockets of one port. None ever waits for another.
class QuicEndpoint final : PacketSink, SiblingServers {
 public:
  // Waking costs as much as several batches, and a longer wait slows paced bursts and joins.
  static constexpr Duration kRound = 4ms;

  // On the sibling's thread, with the connection's new id, just before its listener's on_opened().
  using Arrival = std::function<void(ConnectionId)>;

  QuicEndpoint(EventLoop& loop, UdpSocket socket, const Certificate& certificate, SessionListener& listener,
               const WebTransportLimits& limits = {});
  // Closes every connection.
  ~QuicEndpoint() override;
  QuicEndpoint(const QuicEndpoint&) = delete;
  QuicEndpoint& operator=(const QuicEndpoint&) = delete;

  // In the order of their sockets, before any loop runs. All their loops must stop before any is destroyed.
  static void join(const std::vector<QuicEndpoint*>& siblings);
  // Handshakes go to this many of them. At first that is one.
  void deal_among(std::uint32_t siblings);
  // From authorise(), which then returns kStatusLater. The sibling accepts the request, and sends through its
  // own socket. This one goes on receiving the connection's packets, and passes them on unopened.
  void hand_over(ConnectionId connection, std::uint32_t sibling, Arrival on_arrival);

  // Neither calls the listener. An unknown connection is ignored.
  void send(ConnectionId connection, ByteView head, ByteView body = {},
            std::optional<std::uint64_t> kin = {});
  void close(ConnectionId connection);
  // Does all that is due and sends what is queued. Returns when to call it again, which is `now` if it called
  // the listener.
  Instant flush(Instant now);

  // For how long every flush() has left handshakes waiting.
  [[nodiscard]] Duration door_backlog(Instant now) const { return now - std::min(now, door_full_from_); }

  // For later handshakes. Nobody is dropped.
  void set_certificate(const Certificate& certificate) { server_.set_certificate(certificate); }

  [[nodiscard]] Address local_address() const { return socket_.local_address(); }
  [[nodiscard]] const UdpCounters& udp_counters() const { return socket_.counters(); }
  [[nodiscard]] WebTransportCounters counters() const { return server_.counters(); }

 private:
  struct Parcel;
  struct Departure {
    ConnectionId connection{};
    std::uint32_t sibling = 0;
    Arrival on_arrival;
  };

  void send_packet(const Address& to, ByteView packet) override;
  void pass_on(std::uint32_t sibling, const Address& from, ByteView packet) override;
  void stop_passing_on(std::uint32_t sibling, std::uint64_t route) override;
  Parcel& parcel_for(std::uint32_t sibling);
  void post_parcels();
  void unpack(Parcel& parcel);

  EventLoop& loop_;
  UdpSocket socket_;
  WebTransportServer server_;
  Instant now_ = kLongAgo;  // read once a turn; kLongAgo between turns
  Instant door_full_from_ = kNever;
  std::vector<QuicEndpoint*> siblings_;
  std::vector<std::shared_ptr<Parcel>> parcels_;  // for each, if there is anything
  std::vector<Departure> departures_;
  std::uint32_t dealt_among_ = 1;
  std::atomic<std::size_t> unread_bytes_ = 0;  // of packets that siblings have passed on
};

}  // namespace holdfast::inline transport
