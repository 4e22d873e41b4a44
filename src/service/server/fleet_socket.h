#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "core/fleet/server_port.h"
#include "service/access/seal.h"
#include "transport/net/event_loop.h"
#include "transport/net/udp_socket.h"

namespace holdfast::inline service {

// A server's UDP socket toward other servers. Only datagrams sealed with the fleet's secret pass, each once.
// A peer that does not know this run's id is told it by a greeting, and then sends again.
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
  struct Sent {
    Instant at;
    Bytes message;
  };

  struct Peer {
    std::optional<SealId> id;
    // Since it was last heard:
    std::optional<Seal::Mark> first_unanswered;
    std::deque<Sent> unanswered;  // the latest short messages
  };

  Peer& peer_at(const Address& address);
  void greet(const Address& to, SealId id, Seal::Mark refused);
  void on_fresh(const Address& from, const Seal::Opened& opened);
  void on_packet(const Address& from, ByteView packet);
  void refuse(const Address& from, ByteView packet);

  EventLoop& loop_;
  UdpSocket socket_;
  Seal seal_;
  UdpSocket::Receiver receiver_;
  std::map<Address, Peer> peers_;
  std::uint64_t refused_ = 0;
  Instant peers_swept_at_ = kLongAgo;
  Instant strangers_since_ = kLongAgo;
  std::set<Address> strangers_;  // logged lately
};

}  // namespace holdfast::inline service
