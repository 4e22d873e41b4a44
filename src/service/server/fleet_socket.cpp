#include "service/server/fleet_socket.h"

#include <algorithm>

#include "service/server/log.h"
#include "transport/net/addresses.h"
#include "transport/net/clock.h"

namespace holdfast::inline service {
namespace {

constexpr Duration kPeerSweepPeriod = 2s;
constexpr Duration kStrangerWindow = 10s;
constexpr std::size_t kStrangersPerWindow = 8;

}  // namespace

FleetSocket::FleetSocket(EventLoop& loop, const Address& local, const std::string& secret,
                         UdpSocket::Receiver receiver)
    : loop_(loop), socket_(local), seal_(secret), receiver_(std::move(receiver)) {
  loop_.watch(socket_.descriptor(), [this] {
    socket_.receive([this](const Address& from, ByteView packet) { on_packet(from, packet); });
  });
}

FleetSocket::~FleetSocket() {
  loop_.unwatch(socket_.descriptor());
}

void FleetSocket::send_to_server(const Address& to, ByteView head, ByteView body) {
  if (to != Address{}) socket_.send(to, seal_.seal(head, body));
}

void FleetSocket::flush() {
  // An address that this host still has may no longer lead to it, and a peer that is not answered falls
  // silent.
  if (const Instant now = monotonic_now(); now - peers_swept_at_ >= kPeerSweepPeriod) {
    peers_swept_at_ = now;
    socket_.forget_silent_peers();
  }
  socket_.flush();
}

void FleetSocket::on_packet(const Address& from, ByteView packet) {
  const std::optional<ByteView> message = seal_.open(packet);
  if (!message) {
    refuse(from, packet);
  } else if (std::ranges::equal(*message, kFleetProbe)) {
    send_to_server(from, {}, {});
  } else if (!message->empty()) {
    receiver_(from, *message);
  }
}

void FleetSocket::refuse(const Address& from, ByteView packet) {
  ++refused_;
  if (const Instant now = monotonic_now(); now - strangers_since_ >= kStrangerWindow) {
    strangers_since_ = now;
    strangers_.clear();
  }
  if (strangers_.size() == kStrangersPerWindow || !strangers_.insert(from).second) {
    return;
  }
  const bool sealed = Seal::looks_sealed(packet);
  log_event(LogLevel::kWarn, sealed ? "wrong fleet secret" : "not a fleet datagram",
            {{"peer", format_address(from)}, {"refused_datagrams", refused_}});
  // The peer cannot open this either, so its log names the cause too. An empty message is never answered.
  if (sealed && packet.size() > Seal::kEnvelopeBytes) {
    send_to_server(from, {}, {});
  }
}

}  // namespace holdfast::inline service
