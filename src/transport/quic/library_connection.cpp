#include "transport/quic/library_connection.h"

#include <algorithm>
#include <utility>

#include "core/base/invariant.h"
#include "transport/quic/ngtcp2_versions.h"

namespace holdfast::inline transport::quic {

LibraryConnection::LibraryConnection(Instant now, PacketSink& sink, const Address& peer,
                                     std::unique_ptr<TlsSession> tls)
    : sink_(sink),
      peer_(peer),
      path_{.local = {&any_address_.any, sizeof(any_address_.v6)},
            .remote = {&any_address_.any, sizeof(any_address_.v6)}},
      tls_(std::move(tls)),
      origin_(now) {}

ngtcp2_callbacks LibraryConnection::common_callbacks() {
  ngtcp2_callbacks callbacks{};
  callbacks.encrypt = ngtcp2_crypto_encrypt_cb;
  callbacks.decrypt = ngtcp2_crypto_decrypt_cb;
  callbacks.hp_mask = ngtcp2_crypto_hp_mask_cb;
  callbacks.update_key = ngtcp2_crypto_update_key_cb;
  callbacks.delete_crypto_aead_ctx = ngtcp2_crypto_delete_crypto_aead_ctx_cb;
  callbacks.delete_crypto_cipher_ctx = ngtcp2_crypto_delete_crypto_cipher_ctx_cb;
  callbacks.get_path_challenge_data = ngtcp2_crypto_get_path_challenge_data_cb;
  callbacks.version_negotiation = ngtcp2_crypto_version_negotiation_cb;
  callbacks.rand = [](std::uint8_t* bytes, std::size_t size, const ngtcp2_rand_ctx*) {
    fill_random({bytes, size});
  };
  callbacks.recv_crypto_data = [](ngtcp2_conn* connection, EncryptionLevel level, std::uint64_t offset,
                                  const std::uint8_t* data, std::size_t size, void* user) {
    if (static_cast<LibraryConnection*>(user)->established_) return 0;
    return ngtcp2_crypto_recv_crypto_data_cb(connection, level, offset, data, size, user);
  };
  callbacks.handshake_completed = [](ngtcp2_conn*, void* user) {
    static_cast<LibraryConnection*>(user)->established_ = true;
    return 0;
  };
  return callbacks;
}

ngtcp2_settings LibraryConnection::common_settings() {
  ngtcp2_settings settings;
  ngtcp2_settings_default(&settings);
  settings.initial_ts = 0;
  settings.handshake_timeout = nanoseconds(10s);
  settings.max_tx_udp_payload_size = kMaxPacketBytes;
  settings.no_tx_udp_payload_size_shaping = 1;
  settings.no_pmtud = 1;
  return settings;
}

ngtcp2_transport_params LibraryConnection::common_parameters() {
  // Stream data is used or dropped as it comes, so the windows need never move.
  constexpr std::uint64_t kWindowBytes = (1 << 30) - 1;
  ngtcp2_transport_params parameters;
  ngtcp2_transport_params_default(&parameters);
  parameters.initial_max_data = kWindowBytes;
  parameters.initial_max_stream_data_bidi_local = kWindowBytes;
  parameters.initial_max_stream_data_bidi_remote = kWindowBytes;
  parameters.initial_max_stream_data_uni = kWindowBytes;
  parameters.initial_max_streams_uni = kMaxOneWayStreams;
  parameters.max_idle_timeout = nanoseconds(kIdleTimeout);
  parameters.max_udp_payload_size = kMaxReceivedBytes;
  parameters.max_datagram_frame_size = 65535;
  return parameters;
}

void LibraryConnection::adopt(int result, ngtcp2_conn* const& made) {
  invariant(result == 0, "a connection is made");
  connection_.reset(made);
  tls_->attach(made);
}

void LibraryConnection::read_packet(Instant now, ByteView packet) {
  if (failed() || packet.empty()) return;
  fail(ngtcp2_conn_read_pkt(handle(), path(), nullptr, packet.data(), packet.size(), timestamp(now)));
}

void LibraryConnection::run_timers(Instant now) {
  const ngtcp2_tstamp time = timestamp(now);
  if (!failed() && ngtcp2_conn_get_expiry(handle()) <= time) fail(ngtcp2_conn_handle_expiry(handle(), time));
}

bool LibraryConnection::write_packet(Instant now, PacketBuffer& buffer) {
  return !failed() && emit(buffer, ngtcp2_conn_write_pkt(handle(), nullptr, nullptr, buffer.data(),
                                                         buffer.size(), timestamp(now)));
}

bool LibraryConnection::emit(const PacketBuffer& buffer, ngtcp2_ssize written) {
  if (written < 0) fail(static_cast<int>(written));
  if (written <= 0) return false;
  sink_.send_packet(peer_, ByteView(buffer).first(written));
  return true;
}

void LibraryConnection::close(Instant now) {
  constexpr std::array kSilentEnds = {NGTCP2_ERR_DRAINING, NGTCP2_ERR_DROP_CONN, NGTCP2_ERR_RETRY,
                                      NGTCP2_ERR_IDLE_CLOSE, NGTCP2_ERR_HANDSHAKE_TIMEOUT};
  if (std::ranges::count(kSilentEnds, error_) > 0) return;
  CloseError error{};
  if (error_ == NGTCP2_ERR_CRYPTO) {
    kSetTlsError(&error, ngtcp2_conn_get_tls_alert(handle()), nullptr, 0);
  } else if (error_ < 0) {
    kSetLibraryError(&error, error_, nullptr, 0);
  } else {
    kSetApplicationError(&error, kHttpNoError, nullptr, 0);
  }
  PacketBuffer buffer;
  emit(buffer, ngtcp2_conn_write_connection_close(handle(), nullptr, nullptr, buffer.data(), buffer.size(),
                                                  &error, timestamp(now)));
  fail(NGTCP2_ERR_CLOSING);
}

Instant LibraryConnection::deadline() const {
  if (failed()) return kLongAgo;
  const ngtcp2_tstamp expiry = ngtcp2_conn_get_expiry(handle());
  if (expiry == UINT64_MAX) return kNever;
  return origin_ + std::chrono::ceil<Duration>(std::chrono::nanoseconds(expiry));
}

void LibraryConnection::fail(int error) {
  if (error_ == 0) error_ = error;
}

// A driver may hand over instants slightly out of order, and the library asserts that they are not.
ngtcp2_tstamp LibraryConnection::timestamp(Instant now) {
  latest_ = std::max(latest_, nanoseconds(std::max(now, origin_) - origin_));
  return latest_;
}

// Later keys are derived without it.
void LibraryConnection::drop_tls() {
  if (!tls_) return;
  ngtcp2_conn_set_tls_native_handle(handle(), nullptr);
  tls_.reset();
}

}  // namespace holdfast::inline transport::quic
