#include "quic/handshake_gate.h"

#include <algorithm>
#include <utility>

#include "net/socket_address.h"
#include "quic/ngtcp2_versions.h"

namespace holdfast::quic {
namespace {

// So many may start at once, which delays the viewers' packets by about 2 ms.
constexpr int kBurst = 4;
constexpr std::size_t kPacketsPerHello = 2;
// By then its client has sent it again, and again.
constexpr Duration kLongestWait = 2s;
constexpr ngtcp2_duration kTokenLife = 10 * NGTCP2_SECONDS;

}  // namespace

HandshakeGate::HandshakeGate(const WebTransportLimits& limits, PacketSink& sink,
                             WebTransportCounters& counters, Start start)
    : sink_(sink),
      counters_(counters),
      start_(std::move(start)),
      spacing_(Duration(1s) / std::max(limits.handshakes_per_second, 1U)),
      max_waiting_(kPacketsPerHello * (limits.handshakes_per_second + kBurst)),
      crowd_(limits.max_pending / 2) {
  fill_random(secret_);
}

void HandshakeGate::on_packet(Instant now, const Address& from, ByteView packet) {
  if (packet.size() < NGTCP2_MAX_UDP_PAYLOAD_SIZE || packet.size() > kMaxReceivedBytes) return;
  ngtcp2_version_cid ids{};
  const int error = ngtcp2_pkt_decode_version_cid(&ids, packet.data(), packet.size(), kServerIdBytes);
  if ((error != 0 && error != NGTCP2_ERR_VERSION_NEGOTIATION) || ids.version == 0) return;
  if (ids.version != NGTCP2_PROTO_VER_V1) return offer_versions(from, ids);

  Arrival arrival{.from = from};
  if (ngtcp2_accept(&arrival.header, packet.data(), packet.size()) != 0) return;
  arrival.id_before_retry = verify_token(now, arrival);
  const bool crowded = waiting_.size() >= max_waiting_ / 2 || counters_.pending > crowd_;
  if (crowded && !arrival.id_before_retry) return send_retry(now, arrival);
  if (waiting_.size() >= max_waiting_) {
    ++counters_.shed_handshakes;
    return;
  }
  waiting_.push_back({now, from, arrival.id_before_retry, Bytes(packet.begin(), packet.end())});
}

void HandshakeGate::send_retry(Instant now, const Arrival& arrival) {
  const ngtcp2_pkt_hd& header = arrival.header;
  const SocketAddress peer = to_socket_address(arrival.from, AF_INET6);
  const ngtcp2_cid new_id = draw_server_id(arrival);
  std::array<std::uint8_t, NGTCP2_CRYPTO_MAX_RETRY_TOKENLEN> token{};
  const ngtcp2_ssize token_size =
      ngtcp2_crypto_generate_retry_token(token.data(), secret_.data(), secret_.size(), header.version,
                                         &peer.any, sizeof(peer.v6), &new_id, &header.dcid, token_time(now));
  if (token_size < 0) return;
  PacketBuffer buffer;
  const ngtcp2_ssize size =
      ngtcp2_crypto_write_retry(buffer.data(), buffer.size(), header.version, &header.scid, &new_id,
                                &header.dcid, token.data(), token_size);
  if (size <= 0) return;
  ++counters_.retries;
  sink_.send_packet(arrival.from, ByteView(buffer).first(size));
}

Instant HandshakeGate::poll(Instant now) {
  while (!waiting_.empty() && next_start_ <= now) {
    const Waiting first = std::move(waiting_.front());
    waiting_.pop_front();
    Arrival arrival{.from = first.from, .id_before_retry = first.id_before_retry};
    if (now - first.since > kLongestWait) {
      ++counters_.shed_handshakes;
    } else if (ngtcp2_accept(&arrival.header, first.packet.data(), first.packet.size()) == 0 &&
               start_(now, arrival, first.packet)) {
      next_start_ = std::max(next_start_, now - spacing_ * (kBurst - 1)) + spacing_;
    }
  }
  return waiting_.empty() ? kNever : next_start_;
}

void HandshakeGate::offer_versions(const Address& from, const ngtcp2_version_cid& ids) {
  const std::uint32_t version = NGTCP2_PROTO_VER_V1;
  PacketBuffer buffer;
  const ngtcp2_ssize size = ngtcp2_pkt_write_version_negotiation(
      buffer.data(), buffer.size(), 0x40, ids.scid, ids.scidlen, ids.dcid, ids.dcidlen, &version, 1);
  if (size > 0) sink_.send_packet(from, ByteView(buffer).first(size));
}

std::optional<ngtcp2_cid> HandshakeGate::verify_token(Instant now, const Arrival& arrival) {
  const ByteView token = token_of(arrival.header);
  const SocketAddress peer = to_socket_address(arrival.from, AF_INET6);
  ngtcp2_cid id{};
  if (token.empty() ||
      ngtcp2_crypto_verify_retry_token(&id, token.data(), token.size(), secret_.data(), secret_.size(),
                                       arrival.header.version, &peer.any, sizeof(peer.v6),
                                       &arrival.header.dcid, kTokenLife, token_time(now)) != 0) {
    return std::nullopt;
  }
  return id;
}

ngtcp2_tstamp HandshakeGate::token_time(Instant now) {
  token_origin_ = token_origin_.value_or(now);
  return std::chrono::nanoseconds(std::max(now - *token_origin_, Duration{})).count();
}

}  // namespace holdfast::quic
