#pragma once

#include <map>
#include <thread>

#include "lab/swarm/delay_line.h"
#include "lab/trial/tcp_forwarder.h"
#include "transport/net/event_loop.h"
#include "transport/net/udp_socket.h"

namespace holdfast::inline lab {

// A link class with no jitter, and the same rate and independent loss each way.
LinkSpec plain_link(double rtt_ms, double loss_pct, double mbps, double mtu_bytes);

// Puts real clients, such as a browser, behind one viewer's link: UDP and TCP to `listen` cross the link
// model on their way to `target` and back. Any thread may call it.
class LossyLink {
 public:
  LossyLink(const Address& listen, const Address& target, const LinkSpec& link, std::uint64_t seed);
  ~LossyLink();

  [[nodiscard]] Address address() const { return address_; }
  // `outage MS`, `rate MBPS`, `udp on`, `udp off`, `udp-limit BYTES` or `rebind`. Throws std::runtime_error
  // for anything else.
  void command(const std::string& line);

 private:
  struct Label {
    Address client;
    bool upward = false;
  };
  struct Client {
    UdpSocket socket;  // toward the target
    TrueTime heard_at{};
  };

  void take(const Label& label, ByteView packet);
  bool comes_out(TrueTime arrival);
  UdpSocket& socket_of(const Address& client);
  void forget(std::map<Address, Client>::iterator client);
  void disrupt(Fault fault, Duration length);
  Instant forward();

  LoneLink lone_;
  Address target_;
  UdpSocket front_;
  Address address_;
  TcpForwarder tcp_;
  bool udp_passes_ = true;
  std::size_t largest_datagram_ = SIZE_MAX;
  std::map<Address, Client> clients_;
  PacketPool pool_;
  DelayLine<Label> under_way_;
  EventLoop loop_;
  std::jthread thread_;
};

}  // namespace holdfast::inline lab
