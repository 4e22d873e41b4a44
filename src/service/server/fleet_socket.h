#pragma once

#include <set>
#include <string>

#include "core/fleet/server_port.h"
#include "service/access/seal.h"
#include "transport/net/event_loop.h"
#include "transport/net/udp_socket.h"

namespace holdfast::inline service {

// A server's UDP socket toward other servers. Only datagrams sealed with the fleet's secret pass.
class FleetSocket final : public ServerPort {
 public:
  FleetSocket(EventLoop& loop, const Address& local, const std::string& secret, UdpSocket::Receiver receiver);
  ~FleetSocket() override;
  FleetSocket(const FleetSocket&) = delete;
  FleetSocket& operator=(const FleetSocket&) = delete;

  void send_to_server(const Address& to, ByteView head, ByteView body) override;
  void flush();

  [[nodiscard]] Address local_address() const { return socket_.local_address(); }
  [[nodiscard]] std::uint16_t port() const { return socket_.local_address().port; }
  [[nodiscard]] std::uint64_t refused_datagrams() const { return refused_; }

 private:
  void on_packet(const Address& from, ByteView packet);
  void refuse(const Address& from, ByteView packet);

  EventLoop& loop_;
  UdpSocket socket_;
  Seal seal_;
  UdpSocket::Receiver receiver_;
  std::uint64_t refused_ = 0;
  Instant peers_swept_at_ = kLongAgo;
  Instant strangers_since_ = kLongAgo;
  std::set<Address> strangers_;  // logged lately
};

}  // namespace holdfast::inline service
