#pragma once

#include <ngtcp2/ngtcp2.h>

#include <cstddef>
#include <cstdint>

#include "core/base/bytes.h"

// All that differs between ngtcp2 0.12 and 1.x.
namespace holdfast::inline transport::quic {

#if NGTCP2_VERSION_NUM < 0x010000

using EncryptionLevel = ngtcp2_crypto_level;
using CloseError = ngtcp2_connection_close_error;
inline constexpr auto kSetLibraryError = ngtcp2_connection_close_error_set_transport_error_liberr;
inline constexpr auto kSetTlsError = ngtcp2_connection_close_error_set_transport_error_tls_alert;
inline constexpr auto kSetApplicationError = ngtcp2_connection_close_error_set_application_error;

// A packet of datagrams alone sets no probe timer, so a window that is lost whole stays full for ever.
inline constexpr bool kDatagramsArmProbeTimer = false;

inline ngtcp2_conn_stat statistics_of(ngtcp2_conn* connection) {
  ngtcp2_conn_stat statistics;
  ngtcp2_conn_get_conn_stat(connection, &statistics);
  return statistics;
}

inline ByteView token_of(const ngtcp2_pkt_hd& header) {
  return {header.token.base, header.token.len};
}

inline void set_token(ngtcp2_settings& settings, ByteView token) {
  settings.token = {.base = const_cast<std::uint8_t*>(token.data()), .len = token.size()};
}

inline void set_original_id(ngtcp2_transport_params& parameters, const ngtcp2_cid& id) {
  parameters.original_dcid = id;
}

#else

using EncryptionLevel = ngtcp2_encryption_level;
using CloseError = ngtcp2_ccerr;
inline constexpr auto kSetLibraryError = ngtcp2_ccerr_set_liberr;
inline constexpr auto kSetTlsError = ngtcp2_ccerr_set_tls_alert;
inline constexpr auto kSetApplicationError = ngtcp2_ccerr_set_application_error;

inline constexpr bool kDatagramsArmProbeTimer = true;

inline ngtcp2_conn_info statistics_of(ngtcp2_conn* connection) {
  ngtcp2_conn_info statistics;
  ngtcp2_conn_get_conn_info(connection, &statistics);
  return statistics;
}

inline ByteView token_of(const ngtcp2_pkt_hd& header) {
  return {header.token, header.tokenlen};
}

inline void set_token(ngtcp2_settings& settings, ByteView token) {
  settings.token = token.data();
  settings.tokenlen = token.size();
}

inline void set_original_id(ngtcp2_transport_params& parameters, const ngtcp2_cid& id) {
  parameters.original_dcid = id;
  parameters.original_dcid_present = 1;
}

#endif

}  // namespace holdfast::inline transport::quic
