#include "transport/quic/server_handshake.h"

#include <algorithm>
#include <utility>

#include "transport/quic/ngtcp2_versions.h"

namespace holdfast::inline transport::quic {
namespace {

// Three probe timeouts of a far peer (RFC 9000, section 10.1).
constexpr Duration kLeastIdleTimeout = 3s;

// 1-RTT packets are ServerSession's. The library has their key too, and two packets under one nonce would
// give it away, so any that it writes (1.x offers connection ids early) go out as noise, which the client
// drops.
int seal_handshake_packet(std::uint8_t* out, const ngtcp2_crypto_aead* cipher,
                          const ngtcp2_crypto_aead_ctx* key, const std::uint8_t* in, std::size_t in_size,
                          const std::uint8_t* nonce, std::size_t nonce_size, const std::uint8_t* header,
                          std::size_t header_size) {
  if ((header[0] & kLongHeaderBit) == 0) {
    fill_random({out, in_size + kTagBytes});
    return 0;
  }
  return ngtcp2_crypto_encrypt_cb(out, cipher, key, in, in_size, nonce, nonce_size, header, header_size);
}

int open_handshake_packet(std::uint8_t* out, const ngtcp2_crypto_aead* cipher,
                          const ngtcp2_crypto_aead_ctx* key, const std::uint8_t* in, std::size_t in_size,
                          const std::uint8_t* nonce, std::size_t nonce_size, const std::uint8_t* header,
                          std::size_t header_size) {
  if ((header[0] & kLongHeaderBit) == 0) return NGTCP2_ERR_DECRYPT;
  return ngtcp2_crypto_decrypt_cb(out, cipher, key, in, in_size, nonce, nonce_size, header, header_size);
}

}  // namespace

ngtcp2_cid draw_server_id(const Arrival& arrival) {
  ngtcp2_cid id{.datalen = kServerIdBytes};
  fill_random({id.data, id.datalen});
  id.data[0] = arrival.header.dcid.data[0];
  return id;
}

ServerHandshake::ServerHandshake(Instant now, PacketSink& sink, SharedCredentials credentials,
                                 const Arrival& arrival, const OwnId& own_id)
    : LibraryConnection(now, sink, arrival.from, TlsSession::for_server(std::move(credentials))) {
  const ngtcp2_pkt_hd& header = arrival.header;
  ngtcp2_callbacks callbacks = common_callbacks();
  callbacks.recv_client_initial = ngtcp2_crypto_recv_client_initial_cb;
  callbacks.encrypt = seal_handshake_packet;
  callbacks.decrypt = open_handshake_packet;
  callbacks.get_new_connection_id = [](ngtcp2_conn*, ngtcp2_cid* id, std::uint8_t* token, std::size_t size,
                                       void*) {
    id->datalen = size;
    fill_random({id->data, size});
    fill_random({token, NGTCP2_STATELESS_RESET_TOKENLEN});
    return 0;
  };

  ngtcp2_settings settings = common_settings();
  // A lost first flight is sent again after three times this.
  settings.initial_rtt = nanoseconds(50ms);

  ngtcp2_transport_params parameters = common_parameters();
  parameters.initial_max_streams_bidi = 1;
  std::ranges::copy(own_id.reset_token, std::begin(parameters.stateless_reset_token));
  parameters.stateless_reset_token_present = 1;
  parameters.max_ack_delay = nanoseconds(kServerMaxAckDelay);
  // There is one connection id. A NAT's change of port needs no other.
  parameters.disable_active_migration = 1;
  set_original_id(parameters, arrival.id_before_retry.value_or(header.dcid));
  if (arrival.id_before_retry) {
    set_token(settings, token_of(header));
    parameters.retry_scid = header.dcid;
    parameters.retry_scid_present = 1;
  }
  ngtcp2_conn* made = nullptr;
  adopt(ngtcp2_conn_server_new(&made, &header.scid, &own_id.id, path(), header.version, &callbacks, &settings,
                               &parameters, nullptr, static_cast<LibraryConnection*>(this)),
        made);
}

PeerLimits ServerHandshake::peer_limits() const {
  const ngtcp2_transport_params* stated = ngtcp2_conn_get_remote_transport_params(handle());
  if (stated == nullptr) return {.datagram_frame_bytes = 0};
  const ngtcp2_duration idle = stated->max_idle_timeout == 0 ? UINT64_MAX : stated->max_idle_timeout;
  const std::chrono::nanoseconds idle_timeout(
      std::clamp(idle, nanoseconds(kLeastIdleTimeout), nanoseconds(kIdleTimeout)));
  return {
      .packet_bytes = std::clamp<std::size_t>(stated->max_udp_payload_size, kMinPathBytes, kMaxPacketBytes),
      .datagram_frame_bytes = stated->max_datagram_frame_size,
      .idle_timeout = std::chrono::duration_cast<Duration>(idle_timeout)};
}

void ServerHandshake::service(Instant now) {
  run_timers(now);
  PacketBuffer buffer;
  while (write_packet(now, buffer)) {
  }
}

ByteView skip_handshake_packets(ByteView packets) {
  while (!packets.empty() && (packets[0] & kLongHeaderBit) != 0) {
    ngtcp2_pkt_hd header{};
    const ngtcp2_ssize size = ngtcp2_pkt_decode_hd_long(&header, packets.data(), packets.size());
    if (size <= 0 || header.len > packets.size() - size) return {};
    packets = packets.subspan(size + header.len);
  }
  return packets;
}

}  // namespace holdfast::inline transport::quic
