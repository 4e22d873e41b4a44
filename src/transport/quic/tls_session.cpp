#include "transport/quic/tls_session.h"

#include <gnutls/x509.h>
#include <ngtcp2/ngtcp2_crypto_gnutls.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <map>
#include <mutex>
#include <utility>

namespace holdfast::inline transport::quic {
namespace {

// AES-128-GCM is the one suite that every TLS 1.3 peer must have.
constexpr const char* kPriorities =
    "NORMAL:-VERS-ALL:+VERS-TLS1.3:-CIPHER-ALL:+AES-128-GCM:"
    "-GROUP-ALL:+GROUP-X25519:+GROUP-SECP256R1:%DISABLE_TLS13_COMPAT_MODE";
constexpr std::chrono::seconds kLongestPinnedValidity = std::chrono::days{14};
// A browser's hello carries a post-quantum key share of this size, and so takes two packets.
constexpr std::size_t kKeyShareBytes = 1216;
constexpr int kReservedExtension = 0x3a3a;

gnutls_priority_t priorities() {
  static const auto parsed = [] {
    gnutls_priority_t result = nullptr;
    check_gnutls(gnutls_priority_init(&result, kPriorities, nullptr));
    return Owned<gnutls_priority_t, gnutls_priority_deinit>(result);
  }();
  return parsed.get();
}

SharedCredentials trusted_authorities(const std::string& ca_file) {
  static std::mutex mutex;
  static std::map<std::string, SharedCredentials> loaded;
  const std::lock_guard lock(mutex);
  SharedCredentials& cached = loaded[ca_file];
  if (!cached) {
    TlsCredentials credentials = make_credentials();
    check_gnutls(ca_file.empty() ? gnutls_certificate_set_x509_system_trust(credentials.get())
                                 : gnutls_certificate_set_x509_trust_file(credentials.get(), ca_file.c_str(),
                                                                          GNUTLS_X509_FMT_PEM));
    cached = std::move(credentials);
  }
  return cached;
}

void pad_hello(gnutls_session_t session) {
  const auto skip = [](gnutls_session_t, const unsigned char*, std::size_t) { return 0; };
  const auto pad = [](gnutls_session_t, gnutls_buffer_t extension) {
    static constexpr std::array<std::uint8_t, kKeyShareBytes> kPadding{};
    return gnutls_buffer_append_data(extension, kPadding.data(), kPadding.size());
  };
  check_gnutls(gnutls_session_ext_register(session, "padding", kReservedExtension, GNUTLS_EXT_TLS, skip, pad,
                                           nullptr, nullptr, nullptr,
                                           GNUTLS_EXT_FLAG_TLS | GNUTLS_EXT_FLAG_CLIENT_HELLO));
}

bool may_be_pinned(const gnutls_datum_t& der) {
  gnutls_x509_crt_t parsed = nullptr;
  if (gnutls_x509_crt_init(&parsed) < 0) return false;
  const Owned<gnutls_x509_crt_t, gnutls_x509_crt_deinit> x509(parsed);
  if (gnutls_x509_crt_import(parsed, &der, GNUTLS_X509_FMT_DER) < 0) return false;
  const std::time_t start = gnutls_x509_crt_get_activation_time(parsed);
  const std::time_t end = gnutls_x509_crt_get_expiration_time(parsed);
  const std::time_t now = std::time(nullptr);
  return start <= now && now <= end && end - start <= kLongestPinnedValidity.count() &&
         gnutls_x509_crt_get_pk_algorithm(parsed, nullptr) == GNUTLS_PK_ECDSA;
}

}  // namespace

TlsSession::TlsSession(unsigned flags, SharedCredentials credentials) : credentials_(std::move(credentials)) {
  gnutls_session_t session = nullptr;
  check_gnutls(gnutls_init(&session, flags | GNUTLS_NO_TICKETS | GNUTLS_NO_END_OF_EARLY_DATA));
  session_.reset(session);
  check_gnutls(gnutls_priority_set(session, priorities()));
  check_gnutls(gnutls_credentials_set(session, GNUTLS_CRD_CERTIFICATE, credentials_.get()));
  const gnutls_datum_t protocol = as_datum(std::string_view("h3"));
  check_gnutls(gnutls_alpn_set_protocols(session, &protocol, 1, GNUTLS_ALPN_MANDATORY));
  // The connection keeps time, by its driver's clock.
  gnutls_handshake_set_timeout(session, 0);
  reference_.user_data = this;
  reference_.get_conn = [](ngtcp2_crypto_conn_ref* reference) {
    return static_cast<TlsSession*>(reference->user_data)->connection_;
  };
  gnutls_session_set_ptr(session, &reference_);
  gnutls_session_set_keylog_function(session, keep_secret);
}

std::unique_ptr<TlsSession> TlsSession::for_server(SharedCredentials credentials) {
  auto tls = std::make_unique<TlsSession>(GNUTLS_SERVER, std::move(credentials));
  check_gnutls(ngtcp2_crypto_gnutls_configure_server_session(tls->session_.get()));
  return tls;
}

std::unique_ptr<TlsSession> TlsSession::for_client(const Contact& server, const std::string& ca_file) {
  const bool pinned = !server.hashes.empty();
  auto tls = std::make_unique<TlsSession>(GNUTLS_CLIENT | GNUTLS_KEY_SHARE_TOP,
                                          pinned ? make_credentials() : trusted_authorities(ca_file));
  tls->server_ = server;
  gnutls_session_t session = tls->session_.get();
  check_gnutls(ngtcp2_crypto_gnutls_configure_client_session(session));
  pad_hello(session);
  const std::string& host = tls->server_.place.host;
  if (!parse_address(format_host_port(server.place))) {
    check_gnutls(gnutls_server_name_set(session, GNUTLS_NAME_DNS, host.data(), host.size()));
  }
  if (pinned) {
    gnutls_session_set_verify_function(session, verify_pinned);
  } else {
    gnutls_session_set_verify_cert(session, host.c_str(), 0);
  }
  return tls;
}

void TlsSession::attach(ngtcp2_conn* connection) {
  connection_ = connection;
  ngtcp2_conn_set_tls_native_handle(connection, session_.get());
}

std::optional<TrafficSecrets> TlsSession::secrets() const {
  if (!client_secret_ || !server_secret_) return std::nullopt;
  return TrafficSecrets{.client = *client_secret_, .server = *server_secret_};
}

TlsSession& TlsSession::of(gnutls_session_t session) {
  const auto* reference = static_cast<ngtcp2_crypto_conn_ref*>(gnutls_session_get_ptr(session));
  return *static_cast<TlsSession*>(reference->user_data);
}

int TlsSession::keep_secret(gnutls_session_t session, const char* label, const gnutls_datum_t* secret) {
  Secret bytes{};
  if (secret->size != bytes.size()) return GNUTLS_E_INTERNAL_ERROR;
  std::copy_n(secret->data, bytes.size(), bytes.begin());
  if (std::string_view(label) == "CLIENT_TRAFFIC_SECRET_0") of(session).client_secret_ = bytes;
  if (std::string_view(label) == "SERVER_TRAFFIC_SECRET_0") of(session).server_secret_ = bytes;
  return 0;
}

int TlsSession::verify_pinned(gnutls_session_t session) {
  const auto& hashes = of(session).server_.hashes;
  unsigned count = 0;
  const gnutls_datum_t* leaf = gnutls_certificate_get_peers(session, &count);
  const bool trusted = leaf != nullptr && may_be_pinned(*leaf) &&
                       std::ranges::count(hashes, hash_certificate({leaf->data, leaf->size})) > 0;
  return trusted ? 0 : GNUTLS_E_CERTIFICATE_ERROR;
}

}  // namespace holdfast::inline transport::quic
