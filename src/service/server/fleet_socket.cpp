#include "service/server/fleet_socket.h"

#include <bit>
#include <cstring>
#include <utility>

#include "service/server/limit_watch.h"
#include "service/server/log.h"
#include "transport/net/addresses.h"
#include "transport/net/clock.h"
#include "transport/net/places.h"

namespace holdfast::inline service {
namespace {

constexpr Duration kPeerSweepPeriod = 2s;
constexpr Duration kStrangerWindow = 10s;
constexpr std::size_t kStrangersPerWindow = 8;
constexpr std::size_t kMaxPeers = 1 << 16;
// Enough for what opens a conversation. Anything else is repaired like any loss.
constexpr std::size_t kMaxUnanswered = 4;
constexpr std::size_t kMaxUnansweredBytes = 256;
constexpr Duration kLongestResend = 1s;

// A greeting is the mark of the datagram that it answers. No core's message is so short.
std::optional<Seal::Mark> read_greeting(ByteView message) {
  Seal::Mark mark;
  if (message.size() != sizeof mark) return std::nullopt;
  std::memcpy(&mark, message.data(), sizeof mark);
  return mark;
}

}  // namespace

FleetSocket::FleetSocket(EventLoop& loop, const Address& local, const std::string& secret,
                         UdpSocket::Receiver receiver)
    : loop_(loop), socket_(bindable(local)), seal_(secret), receiver_(std::move(receiver)) {
  check_udp_buffers();
  loop_.watch(socket_.descriptor(), [this] {
    socket_.receive([this](const Address& from, ByteView packet) { on_packet(from, packet); });
  });
}

FleetSocket::~FleetSocket() {
  loop_.unwatch(socket_.descriptor());
}

void FleetSocket::send_to_server(const Address& to, ByteView head, ByteView body) {
  if (to == Address{}) return;
  Peer& peer = peer_at(to);
  const ByteView packet = seal_.seal(peer.id, head, body);
  socket_.send(to, packet);
  const Seal::Mark mark = Seal::mark_of(packet);
  if (!peer.first_unanswered || peer.first_unanswered->serial != mark.serial) peer.first_unanswered = mark;
  if (head.size() + body.size() > kMaxUnansweredBytes) return;
  if (peer.unanswered.size() == kMaxUnanswered) peer.unanswered.pop_front();
  Bytes& copy = peer.unanswered.emplace_back(Sent{monotonic_now(), {head.begin(), head.end()}}).message;
  copy.insert(copy.end(), body.begin(), body.end());
}

FleetSocket::Peer& FleetSocket::peer_at(const Address& address) {
  if (peers_.size() == kMaxPeers) peers_.clear();
  return peers_[address];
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
  const std::optional<Seal::Opened> opened = seal_.open(packet);
  if (!opened) {
    refuse(from, packet);
  } else if (opened->standing == Seal::Standing::kFresh) {
    on_fresh(from, *opened);
  } else if (opened->standing == Seal::Standing::kMisaddressed && !opened->message.empty()) {
    if (!read_greeting(opened->message)) greet(from, opened->sender, Seal::mark_of(packet));
  }
}

void FleetSocket::greet(const Address& to, SealId id, Seal::Mark refused) {
  socket_.send(to, seal_.seal(id, std::bit_cast<std::array<std::uint8_t, sizeof refused>>(refused), {}));
}

void FleetSocket::on_fresh(const Address& from, const Seal::Opened& opened) {
  Peer& peer = peer_at(from);
  const std::optional<Seal::Mark> refused = read_greeting(opened.message);
  // Any server greets a recording. Its greeting must not pass for that of the server at this address.
  const std::optional<Seal::Mark> first = peer.first_unanswered;
  if (refused && (!first || refused->serial != first->serial || refused->counter < first->counter)) return;
  if (std::exchange(peer.id, opened.sender) != opened.sender) {
    for (const Sent& sent : peer.unanswered) {
      if (monotonic_now() - sent.at < kLongestResend)
        socket_.send(from, seal_.seal(peer.id, sent.message, {}));
    }
  }
  peer.first_unanswered.reset();
  peer.unanswered.clear();
  if (!refused) receiver_(from, opened.message);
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
    socket_.send(from, seal_.seal(std::nullopt, {}, {}));
  }
}

}  // namespace holdfast::inline service
