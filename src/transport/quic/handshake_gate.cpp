#include "transport/quic/handshake_gate.h"

#include <algorithm>
#include <utility>

#include "transport/net/socket_address.h"
#include "transport/quic/handshake_share.h"
#include "transport/quic/ngtcp2_versions.h"

namespace holdfast::inline transport::quic {
namespace {

// Of the set rate, what may be used at once.
constexpr Duration kBurst = 6ms;
constexpr std::size_t kPacketsPerHello = 2;
constexpr ngtcp2_duration kTokenLife = 10 * NGTCP2_SECONDS;

}  // namespace

HandshakeGate::HandshakeGate(const WebTransportLimits& limits, PacketSink& sink,
                             WebTransportCounters& counters, Start start)
    : sink_(sink),
      counters_(counters),
      start_(std::move(start)),
      cpu_time_(limits.cpu_time),
      spacing_(Duration(1s) / std::max(limits.handshakes_per_second, 1U)),
      max_waiting_(kPacketsPerHello * limits.handshakes_per_second),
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
  const bool crowded = waiting_.size() >= max_waiting_ / 2 ||
                       (!waiting_.empty() && now - waiting_.front().since > kLongestWaitOfAHello / 2) ||
                       counters_.pending > crowd_;
  if (crowded && !arrival.id_before_retry) return send_retry(now, arrival);
  if (waiting_.size() >= max_waiting_) {
    ++counters_.shed_handshakes;
    return;
  }
  waiting_.push_back({now, from, arrival.id_before_retry, Bytes(packet.begin(), packet.end())});
}

void HandshakeGate::on_rest_of_hello(Instant now, const Address& from, ByteView packet) {
  if (rests_.size() >= max_waiting_ || packet.size() > kMaxReceivedBytes) return;
  rests_.push_back({now, from, std::nullopt, Bytes(packet.begin(), packet.end())});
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
  if (!has_work()) return kNever;
  Duration used = cpu_time_();
  const Duration turn_ends = used + turn_of_handshakes(used - used_by_last_turn_.value_or(used));
  for (; has_work() && next_start_ <= now && used < turn_ends; used = cpu_time_()) {
    std::deque<Waiting>& queue = rests_.empty() ? waiting_ : rests_;
    admit(now, queue.front());
    queue.pop_front();
  }
  used_by_last_turn_ = has_work() ? std::optional(used) : std::nullopt;
  return has_work() ? std::max(next_start_, now + 1us) : kNever;
}

void HandshakeGate::admit(Instant now, const Waiting& first) {
  if (now - first.since > kLongestWaitOfAHello) {
    ++counters_.shed_handshakes;
    return;
  }
  Arrival arrival{.from = first.from, .id_before_retry = first.id_before_retry};
  if (ngtcp2_accept(&arrival.header, first.packet.data(), first.packet.size()) != 0) return;
  if (start_(now, arrival, first.packet)) next_start_ = std::max(next_start_, now - kBurst) + spacing_;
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

}  // namespace holdfast::inline transport::quic
