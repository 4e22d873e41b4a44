#include "lab/trial/lossy_link.h"

#include <sstream>

#include "lab/swarm/local_address.h"
#include "transport/net/addresses.h"

namespace holdfast::inline lab {
namespace {

constexpr std::size_t kMaxPacketsUnderWay = 65536;
constexpr std::size_t kMaxClients = 256;
// A browser's handshake is sized for 1,280 bytes with the header that it really has.
constexpr std::size_t kIpv4UdpHeaderBytes = 28;
constexpr double kDay = 86400;

Scenario lone_viewer(const LinkSpec& link) {
  return {.duration_s = kDay,
          .seeds = {1},
          .sites = {{.max_viewers = 1, .egress_mbps = 1}},
          .links = {link},
          .cohorts = {{.count = 1, .joins = {{.count = 1}}}}};
}

}  // namespace

LinkSpec plain_link(double rtt_ms, double loss_pct, double mbps, double mtu_bytes) {
  const DirectionSpec way{.mbps = mbps, .queue_ms = 100, .loss = {.pct = loss_pct}};
  return {.rtt_ms = rtt_ms, .down = way, .up = way, .mtu_bytes = mtu_bytes};
}

LossyLink::LossyLink(const Address& listen, const Address& target, const LinkSpec& link, std::uint64_t seed)
    : lone_(World(lone_viewer(link), seed)),
      target_(target),
      front_(listen),
      address_(front_.local_address()),
      tcp_(address_, target, lone_),
      under_way_(pool_, kMaxPacketsUnderWay) {
  loop_.watch(front_.descriptor(), [this] {
    front_.receive([this](const Address& client, ByteView packet) { take({client, true}, packet); });
  });
  thread_ = std::jthread([this] { loop_.run([this](Instant /*now*/) { return forward(); }); });
}

LossyLink::~LossyLink() {
  loop_.stop();
}

void LossyLink::take(const Label& label, ByteView packet) {
  if (!udp_passes_ || packet.size() > largest_datagram_) return;
  const PacketShape shape{packet.size() + (is_ipv4(label.client) ? kIpv4UdpHeaderBytes : kUdpHeaderBytes)};
  const std::scoped_lock lock(lone_.mutex);
  const TrueTime now = lone_.clock.now();
  under_way_.add(label.upward ? lone_.link->up(now, shape, {}) : lone_.link->down(now, shape, {}),
                 lone_.world.propagation(lone_.world.viewers().front(), {}), label, pool_.copy(packet));
}

Instant LossyLink::forward() {
  while (under_way_.next_due() <= lone_.clock.now()) {
    auto packet = under_way_.take();
    if (comes_out(packet.at)) {
      UdpSocket& socket = packet.label.upward ? socket_of(packet.label.client) : front_;
      socket.send(packet.label.upward ? target_ : packet.label.client, packet.bytes);
      socket.flush();
    }
    pool_.give_back(std::move(packet.bytes));
  }
  return lone_.clock.instant(under_way_.next_due());
}

// The commands cut both directions, and hold nothing.
bool LossyLink::comes_out(TrueTime arrival) {
  const std::scoped_lock lock(lone_.mutex);
  const Duration past_link = lone_.world.propagation(lone_.world.viewers().front(), {});
  return lone_.link->come_out(arrival - past_link, Direction::kIn, {}).has_value();
}

UdpSocket& LossyLink::socket_of(const Address& client) {
  auto found = clients_.find(client);
  if (found == clients_.end()) {
    if (clients_.size() == kMaxClients) {
      forget(std::ranges::min_element(clients_, {}, [](const auto& entry) { return entry.second.heard_at; }));
    }
    found = clients_.emplace(client, Client{UdpSocket(local_address_for(target_))}).first;
    UdpSocket& socket = found->second.socket;
    loop_.watch(socket.descriptor(), [this, &socket, client] {
      socket.receive([&](const Address& from, ByteView packet) {
        if (from == target_) take({client, false}, packet);
      });
    });
  }
  found->second.heard_at = lone_.clock.now();
  return found->second.socket;
}

void LossyLink::forget(std::map<Address, Client>::iterator client) {
  loop_.unwatch(client->second.socket.descriptor());
  clients_.erase(client);
}

void LossyLink::disrupt(Fault fault, Duration length) {
  const std::scoped_lock lock(lone_.mutex);
  // A link takes the lowest of its rates, so the last one has to go.
  if (fault.kind == Disruption::kRate) lone_.link.emplace(lone_.world, 0);
  fault.target = Party::viewer(0);
  fault.from = lone_.clock.now();
  fault.until = std::min(fault.from + length, kForever);
  lone_.link->apply(fault);
}

void LossyLink::command(const std::string& line) {
  std::istringstream words(line);
  std::string verb;
  std::string setting;
  double number = 0;
  words >> verb;
  if (verb == "outage" && words >> number && number > 0 && number < kDay * 1000) {
    disrupt({.kind = Disruption::kOutage}, from_milliseconds(number));
  } else if (verb == "rate" && words >> number && number > 0) {
    disrupt({.kind = Disruption::kRate, .mbps = number}, kForever);
  } else if (verb == "udp" && words >> setting && (setting == "on" || setting == "off")) {
    loop_.post([this, on = setting == "on"] { udp_passes_ = on; });
  } else if (verb == "udp-limit" && words >> number && number > 0 && number < 65536) {
    loop_.post([this, number] { largest_datagram_ = static_cast<std::size_t>(number); });
  } else if (verb == "rebind") {
    loop_.post([this] {
      while (!clients_.empty()) forget(clients_.begin());
    });
  } else {
    throw std::runtime_error("`" + line +
                             "` is none of: outage MS, rate MBPS, udp on, udp off, udp-limit BYTES, rebind");
  }
}

}  // namespace holdfast::inline lab
