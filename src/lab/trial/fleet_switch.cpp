#include "lab/trial/fleet_switch.h"

#include "transport/net/addresses.h"

namespace holdfast::inline lab {
namespace {

constexpr std::size_t kMaxPacketsUnderWay = std::size_t{1} << 19;
// One thread carries some 250,000 packets a second, and a server is sent up to 3,000.
constexpr std::size_t kServersPerShard = 32;

}  // namespace

FleetSwitch::Port::Port(const World& world, Party owner, const Address& address)
    : server(owner),
      real_address(address),
      socket(loopback_address(0)),
      public_address(socket.local_address()),
      gate(world, owner) {}

FleetSwitch::Shard::Shard() : under_way(pool, kMaxPacketsUnderWay) {}

FleetSwitch::FleetSwitch(const World& world, const std::map<Party, Address>& servers)
    : world_(world), shards_(servers.size() / kServersPerShard + 1) {
  for (const auto& [server, address] : servers) {
    Shard& shard = shards_[ports_.size() % shards_.size()];
    Port& port = ports_.try_emplace(server, world, server, address).first->second;
    by_real_address_[address] = &port;
    shard.loop.watch(port.socket.descriptor(), [this, &shard, &port] {
      const std::scoped_lock lock(port.socket_mutex);
      port.socket.receive([&](const Address& source, ByteView packet) { take(shard, port, source, packet); });
    });
  }
  for (Shard& shard : shards_) {
    shard.thread =
        std::jthread([this, &shard] { shard.loop.run([&](Instant /*now*/) { return forward(shard); }); });
  }
}

FleetSwitch::~FleetSwitch() {
  for (Shard& shard : shards_) shard.loop.stop();
}

void FleetSwitch::apply(Fault fault, const RunClock& clock) {
  const Duration offset = clock.instant({}) - clock_.instant({});
  fault.from += offset;
  if (fault.until < kForever) fault.until += offset;
  ports_.at(fault.target).gate.apply(fault);
}

void FleetSwitch::take(Shard& shard, Port& to, const Address& source, ByteView packet) {
  const auto sender = by_real_address_.find(source);
  if (sender == by_real_address_.end()) return;
  Port& from = *sender->second;
  sent_bytes_.fetch_add(packet.size(), std::memory_order_relaxed);
  shard.under_way.add(from.gate.send(clock_.now(), PacketShape::udp(packet.size()), to.server),
                      world_.propagation(from.server, to.server), {&from, &to}, shard.pool.copy(packet));
}

Instant FleetSwitch::forward(Shard& shard) {
  std::vector<Port*> senders;
  for (const TrueTime now = clock_.now(); shard.under_way.next_due() <= now;) {
    auto packet = shard.under_way.take();
    const auto [from, to, through_gate] = packet.label;
    if (through_gate) {
      const std::scoped_lock lock(from->socket_mutex);
      from->socket.send(to->real_address, packet.bytes);
      shard.pool.give_back(std::move(packet.bytes));
      if (senders.empty() || senders.back() != from) senders.push_back(from);
    } else {
      const Arrivals arrivals =
          to->gate.receive(packet.at, PacketShape::udp(packet.bytes.size()), from->server);
      shard.under_way.add(arrivals, {}, {from, to, true}, std::move(packet.bytes));
    }
  }
  for (Port* sender : senders) {
    const std::scoped_lock lock(sender->socket_mutex);
    sender->socket.flush();
  }
  return clock_.instant(shard.under_way.next_due());
}

}  // namespace holdfast::inline lab
