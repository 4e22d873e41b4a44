#pragma once

#include <ngtcp2/ngtcp2_crypto.h>

#include <memory>
#include <optional>
#include <string>

#include "transport/net/contact.h"
#include "transport/net/gnutls_support.h"
#include "transport/quic/packet_keys.h"

namespace holdfast::inline transport::quic {

// Handshakes under way keep a replaced certificate alive.
using SharedCredentials = std::shared_ptr<gnutls_certificate_credentials_st>;

// The TLS 1.3 handshake of one connection.
class TlsSession {
 public:
  static std::unique_ptr<TlsSession> for_server(SharedCredentials credentials);
  // Verifies the server as a browser does. Throws std::runtime_error if `ca_file` is needed and unreadable.
  static std::unique_ptr<TlsSession> for_client(const Contact& server, const std::string& ca_file);

  TlsSession(unsigned flags, SharedCredentials credentials);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  void attach(ngtcp2_conn* connection);
  // From when the server's Finished has been written, or read.
  [[nodiscard]] std::optional<TrafficSecrets> secrets() const;

 private:
  static TlsSession& of(gnutls_session_t session);
  static int verify_pinned(gnutls_session_t session);
  static int keep_secret(gnutls_session_t session, const char* label, const gnutls_datum_t* secret);

  ngtcp2_crypto_conn_ref reference_{};
  ngtcp2_conn* connection_ = nullptr;
  Contact server_;
  std::optional<Secret> client_secret_;
  std::optional<Secret> server_secret_;
  SharedCredentials credentials_;
  Owned<gnutls_session_t, gnutls_deinit> session_;
};

}  // namespace holdfast::inline transport::quic
