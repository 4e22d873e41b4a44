#pragma once

#include "transport/net/event_loop.h"
#include "transport/net/udp_socket.h"
#include "transport/quic/webtransport_server.h"

namespace holdfast::inline transport {

struct ShardCounters {
  UdpCounters udp;
  WebTransportCounters sessions;
  Duration idle_time{};
};

// One thread's part of an endpoint: a socket and a server on that thread's loop.
class EndpointShard final : PacketSink {
 public:
  EndpointShard(EventLoop& loop, UdpSocket socket, const Certificate& certificate, SessionListener& listener,
                const WebTransportLimits& limits);
  // Closes every connection.
  ~EndpointShard() override;
  EndpointShard(const EndpointShard&) = delete;
  EndpointShard& operator=(const EndpointShard&) = delete;

  void send(ConnectionId connection, ByteView head, ByteView body);
  // As QuicEndpoint::flush().
  Instant flush(Instant now);

  [[nodiscard]] WebTransportServer& server() { return server_; }
  [[nodiscard]] ShardCounters counters() const;

 private:
  void send_packet(const Address& to, ByteView packet) override;

  EventLoop& loop_;
  UdpSocket socket_;
  WebTransportServer server_;
  Instant now_ = kLongAgo;  // read once a turn; kLongAgo between turns
};

}  // namespace holdfast::inline transport
