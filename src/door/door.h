#pragma once

#include "net/event_loop.h"
#include "net/udp_socket.h"
#include "quic/webtransport_server.h"

namespace holdfast {

// A relay's WebTransport listener: a UDP socket and a server on a loop, whose thread it belongs to.
// It spaces the loop's rounds a millisecond apart. The loop's turn must end with flush(), after whatever
// sends:
//
//   loop.run([&](Instant now) {
//     const Instant due = relay.poll(now);
//     return std::min(due, door.flush(now));
//   });
class Door : private PacketSink {
 public:
  // Throws std::system_error if it cannot listen there.
  Door(EventLoop& loop, const Address& local, const Certificate& certificate, SessionListener& listener,
       const WebTransportLimits& limits = {});
  ~Door() override;
  Door(const Door&) = delete;
  Door& operator=(const Door&) = delete;

  // Neither calls the listener. An unknown connection is ignored.
  void send(ConnectionId connection, ByteView head, ByteView body = {});
  void close(ConnectionId connection);
  // Does all that is due and sends what is queued. Returns when to call it again, which is `now` if it called
  // the listener.
  Instant flush(Instant now);

  // For later handshakes. Nobody is dropped.
  void set_certificate(const Certificate& certificate) { server_.set_certificate(certificate); }

  [[nodiscard]] Address local_address() const { return socket_.local_address(); }
  // All UDP payload, QUIC's own included.
  [[nodiscard]] std::uint64_t sent_bytes() const { return socket_.counters().sent_bytes; }
  [[nodiscard]] const UdpCounters& udp_counters() const { return socket_.counters(); }
  [[nodiscard]] WebTransportCounters counters() const { return server_.counters(); }

 private:
  void send_packet(const Address& to, ByteView packet) override;

  EventLoop& loop_;
  UdpSocket socket_;
  WebTransportServer server_;
  Instant now_;  // read once a turn; kLongAgo between turns
};

}  // namespace holdfast
