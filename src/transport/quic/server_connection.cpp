#include "transport/quic/server_connection.h"

#include <algorithm>
#include <utility>

namespace holdfast::inline transport::quic {
namespace {

// Until its address is proved, a peer may be sent this many times what it sent (RFC 9000, section 8).
constexpr std::uint64_t kAmplification = 3;
constexpr std::size_t kMaxEarlyPackets = 8;
constexpr std::size_t kGreetingBytes = 100;

bool is_addressed_to(const ngtcp2_cid& id, ByteView packet) {
  ngtcp2_version_cid ids{};
  return ngtcp2_pkt_decode_version_cid(&ids, packet.data(), packet.size(), kServerIdBytes) == 0 &&
         std::ranges::equal(ByteView(ids.dcid, ids.dcidlen), ByteView(id.data, id.datalen));
}

}  // namespace

// The handshake, and what is needed only while it lasts. The library keeps its own packets within the limit
// on amplification; this adds others only while there is room, and holds the sum to it until the peer has
// shown that it hears us.
class ServerConnection::Opening final : PacketSink {
 public:
  Opening(Instant now, PacketSink& real_sink, SharedCredentials credentials, const Arrival& arrival,
          const OwnId& own_id, std::uint64_t key_life)
      : sink(real_sink),
        peer(arrival.from),
        peer_id(arrival.header.scid),
        packets_per_key(key_life),
        handshake(now, *this, std::move(credentials), arrival, own_id),
        own_id_(own_id.id),
        proved_(arrival.id_before_retry.has_value()) {}

  void read(Instant now, ByteView packet) {
    received_bytes_ += packet.size();
    proved_ = proved_ || is_addressed_to(own_id_, packet);
    if ((packet[0] & kLongHeaderBit) != 0) handshake.read_packet(now, packet);
    const ByteView early = skip_handshake_packets(packet);
    if (!early.empty() && early_packets.size() < kMaxEarlyPackets) early_packets.add(early);
  }

  // SETTINGS follow each flight, so that the client's CONNECT need not wait a round trip for them. A lost
  // flight would cost a join a timeout, so it goes twice.
  void service(Instant now, std::optional<ServerSession>& session) {
    flight_.clear();
    handshake.service(now);
    const auto greet = [&] {
      if (flight_.size() > 0 && session && afford(kGreetingBytes)) session->send_greeting(now);
    };
    greet();
    for (std::size_t i = 0; i < flight_.size() && afford(flight_[i].size()); ++i) {
      sink.send_packet(peer, flight_[i]);
    }
    greet();
  }

  PacketSink& sink;
  Address peer;
  ngtcp2_cid peer_id;
  std::uint64_t packets_per_key;
  ServerHandshake handshake;
  ByteList early_packets;  // 1-RTT ones that may not be read until the client's Finished has been

 private:
  void send_packet(const Address& to, ByteView packet) override {
    if (!proved_ && sent_bytes_ + packet.size() > kAmplification * received_bytes_) return;
    sent_bytes_ += packet.size();
    flight_.add(packet);
    sink.send_packet(to, packet);
  }

  // Leaves a third of the allowance for the library to send its flight again.
  bool afford(std::size_t bytes) {
    if (!proved_ && sent_bytes_ + bytes > (kAmplification - 1) * received_bytes_) return false;
    sent_bytes_ += bytes;
    return true;
  }

  ngtcp2_cid own_id_;
  bool proved_;
  std::uint64_t received_bytes_ = 0;
  std::uint64_t sent_bytes_ = 0;
  ByteList flight_;
};

ServerConnection::ServerConnection(Instant now, PacketSink& sink, SharedCredentials credentials,
                                   const Arrival& arrival, const OwnId& own_id, std::uint64_t packets_per_key)
    : opening_(
          std::make_unique<Opening>(now, sink, std::move(credentials), arrival, own_id, packets_per_key)) {}

ServerConnection::~ServerConnection() = default;

void ServerConnection::read(Instant now, const Address& from, ByteView packet, ByteList& inbox) {
  if (!opening_) return session_->read(now, from, skip_handshake_packets(packet), inbox);
  if (from != opening_->peer) return;
  opening_->read(now, packet);
  if (const auto secrets = opening_->handshake.secrets(); secrets && !session_) {
    const ByteView peer_id(opening_->peer_id.data, opening_->peer_id.datalen);
    session_.emplace(now, opening_->sink, from, peer_id, *secrets, opening_->packets_per_key,
                     opening_->handshake.peer_limits());
  }
  if (!session_ || !opening_->handshake.established() || opening_->handshake.failed()) return;
  const ByteList early = std::move(opening_->early_packets);
  opening_.reset();
  session_->confirm_handshake(now);
  for (std::size_t i = 0; i < early.size(); ++i) session_->read(now, from, early[i], inbox);
}

Instant ServerConnection::service(Instant now) {
  if (opening_) {
    opening_->service(now, session_);
    return opening_->handshake.deadline();
  }
  session_->service(now);
  return session_->deadline();
}

Bytes ServerConnection::close(Instant now) {
  if (!opening_) return session_->close();
  opening_->handshake.close(now);
  return {};
}

bool ServerConnection::needs_retry() const {
  return opening_ && opening_->handshake.needs_retry();
}

bool ServerConnection::ended() const {
  return opening_ ? opening_->handshake.failed() : session_->ended();
}

bool ServerConnection::failed() const {
  return opening_ ? ended() && opening_->handshake.error() != NGTCP2_ERR_DRAINING : session_->failed();
}

}  // namespace holdfast::inline transport::quic
