#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <mutex>
#include <thread>

#include "lab/swarm/delay_line.h"
#include "lab/swarm/run_clock.h"
#include "lab/swarm/server_gate.h"
#include "transport/net/event_loop.h"
#include "transport/net/udp_socket.h"

namespace holdfast::inline lab {

// The world's network between real servers, on threads of its own. Each server has a public port here, and
// its packets are forwarded from that port, as by a NAT. Servers learn one another's addresses only from the
// packets that they get, so every way between them leads through the switch, and they need no hook for it.
class FleetSwitch {
 public:
  // `servers` gives the address that each one really listens on.
  FleetSwitch(const World& world, const std::map<Party, Address>& servers);
  ~FleetSwitch();

  // Any thread may call these.
  [[nodiscard]] Address public_address(Party server) const { return ports_.at(server).public_address; }
  [[nodiscard]] std::uint64_t sent_bytes() const { return sent_bytes_; }  // UDP payload, lost or not
  // The fault's times are on `clock`.
  void apply(Fault fault, const RunClock& clock);

 private:
  struct Port {
    Port(const World& world, Party owner, const Address& address);

    Party server;
    Address real_address;
    std::mutex socket_mutex;  // one thread receives, and any may send
    UdpSocket socket;
    Address public_address;
    ServerGate gate;
  };
  struct Label {
    Port* from = nullptr;
    Port* to = nullptr;
    bool through_gate = false;
  };

  // Carries the packets that are on their way to some of the servers.
  struct Shard {
    Shard();

    PacketPool pool;
    DelayLine<Label> under_way;
    EventLoop loop;
    std::jthread thread;
  };

  void take(Shard& shard, Port& to, const Address& source, ByteView packet);
  Instant forward(Shard& shard);

  const World& world_;
  RunClock clock_;  // servers talk before the run starts
  std::map<Party, Port> ports_;
  std::map<Address, Port*> by_real_address_;
  std::atomic<std::uint64_t> sent_bytes_ = 0;
  std::deque<Shard> shards_;
};

}  // namespace holdfast::inline lab
