#include "transport/http/identity.h"

#include <array>
#include <boost/asio/ssl/context.hpp>
#include <stdexcept>

#include "core/base/invariant.h"

namespace holdfast::inline transport {
namespace {

using TlsContext = boost::asio::ssl::context;

// OpenSSL 3.0 would also agree to ffdhe8192, which stops the thread for 0.1 s.
constexpr const char* kKeyExchanges = "X25519:P-256:P-384";
// For TLS 1.2, where it would also agree to RSA key transport, which has no forward secrecy.
constexpr const char* kCiphers = "ECDHE+AESGCM:ECDHE+CHACHA20";

}  // namespace

HttpsIdentity make_https_identity(const Certificate& certificate) {
  const auto context = std::make_shared<TlsContext>(TlsContext::tls_server);
  SSL_CTX* handle = context->native_handle();
  context->set_options(TlsContext::default_workarounds | TlsContext::no_tlsv1 | TlsContext::no_tlsv1_1);
  invariant(
      SSL_CTX_set1_groups_list(handle, kKeyExchanges) == 1 && SSL_CTX_set_cipher_list(handle, kCiphers) == 1,
      "OpenSSL has the curves and the ciphers");
  // A browser spends a ticket on each connection, and gets the next there. Tickets need no cache.
  SSL_CTX_set_num_tickets(handle, 1);
  SSL_CTX_set_session_cache_mode(handle, SSL_SESS_CACHE_OFF);
  // For a lone certificate it would look for a chain in every handshake.
  SSL_CTX_set_mode(handle, SSL_MODE_NO_AUTO_CHAIN);
  // The cheapest, unless the browser's own first choice shows that its device has no AES.
  SSL_CTX_set_options(handle, SSL_OP_CIPHER_SERVER_PREFERENCE | SSL_OP_PRIORITIZE_CHACHA);
  SSL_CTX_set_ciphersuites(handle,
                           "TLS_AES_128_GCM_SHA256:TLS_CHACHA20_POLY1305_SHA256:TLS_AES_256_GCM_SHA384");
  context->set_password_callback([](auto /*size*/, auto /*purpose*/) { return std::string(); });
  boost::system::error_code error;
  if (context->use_certificate_chain(boost::asio::buffer(certificate.chain_pem), error)) {
    throw std::runtime_error("the certificate: " + error.message());
  }
  if (context->use_private_key(boost::asio::buffer(certificate.key_pem), TlsContext::pem, error)) {
    throw std::runtime_error("the private key: " + error.message() +
                             "; check that its lines are whole and not indented");
  }
  if (SSL_CTX_check_private_key(handle) != 1)
    throw std::runtime_error("the private key is not the certificate's");
  return {context, handle};
}

void carry_sessions_over(const HttpsIdentity& former, const HttpsIdentity& next) {
  if (!former || !next || former == next ||
      X509_cmp(SSL_CTX_get0_certificate(former.get()), SSL_CTX_get0_certificate(next.get())) != 0)
    return;
  std::array<std::uint8_t, 80> keys{};  // a name, and two keys of 32 bytes
  if (SSL_CTX_get_tlsext_ticket_keys(former.get(), keys.data(), keys.size()) == 1)
    SSL_CTX_set_tlsext_ticket_keys(next.get(), keys.data(), keys.size());
}

}  // namespace holdfast::inline transport
