#include "trial/fleet_switch.h"

#include "net/addresses.h"

namespace holdfast {
namespace {

constexpr std::size_t kMaxPacketsUnderWay = std::size_t{1} << 19;

}  // namespace

FleetSwitch::Port::Port(const World& world, Party owner, const Address& address)
    : server(owner),
      real_address(address),
      socket(loopback_address(0)),
      public_address(socket.local_address()),
      gate(world, owner) {}

FleetSwitch::FleetSwitch(const World& world, const std::map<Party, Address>& servers)
    : world_(world), under_way_(pool_, kMaxPacketsUnderWay) {
  for (const auto& [server, address] : servers) {
    Port& port = ports_.try_emplace(server, world, server, address).first->second;
    by_real_address_[address] = &port;
    loop_.watch(port.socket.descriptor(), [this, &port] {
      port.socket.receive([&](const Address& source, ByteView packet) { take(port, source, packet); });
    });
  }
  thread_ = std::jthread([this] { loop_.run([this](Instant /*now*/) { return forward(); }); });
}

FleetSwitch::~FleetSwitch() {
  loop_.stop();
}

void FleetSwitch::apply(Fault fault, const RunClock& clock) {
  const Duration offset = clock.instant({}) - clock_.instant({});
  fault.from += offset;
  if (fault.until < kForever) fault.until += offset;
  ports_.at(fault.target).gate.apply(fault);
}

void FleetSwitch::take(Port& to, const Address& source, ByteView packet) {
  const auto sender = by_real_address_.find(source);
  if (sender == by_real_address_.end()) return;
  Port& from = *sender->second;
  under_way_.add(from.gate.send(clock_.now(), PacketShape::udp(packet.size()), to.server),
                 world_.propagation(from.server, to.server), {&from, &to}, pool_.copy(packet));
}

Instant FleetSwitch::forward() {
  std::vector<Port*> senders;
  for (const TrueTime now = clock_.now(); under_way_.next_due() <= now;) {
    auto packet = under_way_.take();
    const auto [from, to, through_gate] = packet.label;
    if (through_gate) {
      from->socket.send(to->real_address, packet.bytes);
      pool_.give_back(std::move(packet.bytes));
      if (senders.empty() || senders.back() != from) senders.push_back(from);
    } else {
      const Arrivals arrivals =
          to->gate.receive(packet.at, PacketShape::udp(packet.bytes.size()), from->server);
      under_way_.add(arrivals, {}, {from, to, true}, std::move(packet.bytes));
    }
  }
  for (Port* sender : senders) sender->socket.flush();
  return clock_.instant(under_way_.next_due());
}

}  // namespace holdfast
