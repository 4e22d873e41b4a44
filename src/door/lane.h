#pragma once

#include "net/event_loop.h"
#include "net/udp_socket.h"
#include "quic/webtransport_server.h"

namespace holdfast {

struct LaneCounters {
  UdpCounters udp;
  WebTransportCounters sessions;
  Duration idle_time{};
};

// One thread's part of a door: a socket and a server on that thread's loop.
class Lane final : PacketSink {
 public:
  Lane(EventLoop& loop, UdpSocket socket, const Certificate& certificate, SessionListener& listener,
       const WebTransportLimits& limits);
  // Closes every connection.
  ~Lane() override;
  Lane(const Lane&) = delete;
  Lane& operator=(const Lane&) = delete;

  void send(ConnectionId connection, ByteView head, ByteView body);
  // As Door::flush().
  Instant flush(Instant now);

  [[nodiscard]] WebTransportServer& server() { return server_; }
  [[nodiscard]] LaneCounters counters() const;

 private:
  void send_packet(const Address& to, ByteView packet) override;

  EventLoop& loop_;
  UdpSocket socket_;
  WebTransportServer server_;
  Instant now_ = kLongAgo;  // read once a turn; kLongAgo between turns
};

}  // namespace holdfast
