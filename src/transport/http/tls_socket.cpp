#include "transport/http/tls_socket.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <utility>

namespace holdfast::inline transport {
namespace {

namespace asio = boost::asio;

TlsSocket::Outcome plain_outcome(std::size_t bytes, boost::system::error_code error,
                                 TlsSocket::Plain::wait_type awaits) {
  if (error == asio::error::would_block) return {.awaits = awaits};
  return {.bytes = bytes, .error = error};
}

}  // namespace

TlsSocket::TlsSocket(Plain socket, HttpsIdentity identity)
    : socket_(std::move(socket)), identity_(std::move(identity)), tls_(nullptr, SSL_free) {
  socket_.non_blocking(true);
}

template <typename Call>
TlsSocket::Outcome TlsSocket::call_tls(Call call) {
  // By now the descriptor may be another connection's.
  if (!socket_.is_open()) return {.error = asio::error::operation_aborted};
  ERR_clear_error();
  std::size_t bytes = 0;
  switch (SSL_get_error(tls_.get(), call(bytes))) {
    case SSL_ERROR_NONE:
      return {.bytes = bytes};
    case SSL_ERROR_WANT_READ:
      return {.awaits = Plain::wait_read};
    case SSL_ERROR_WANT_WRITE:
      return {.awaits = Plain::wait_write};
    case SSL_ERROR_ZERO_RETURN:
      return {.error = asio::error::eof};
    default:
      return {.error = asio::error::connection_reset};
  }
}

TlsSocket::Outcome TlsSocket::handshake() {
  if (!identity_) return {};
  if (!tls_) {
    tls_.reset(SSL_new(identity_.get()));
    if (!tls_ || SSL_set_fd(tls_.get(), socket_.native_handle()) != 1)
      return {.error = asio::error::no_memory};
    // Without auto-retry, a record that has no data for us ends the call.
    SSL_clear_mode(tls_.get(), SSL_MODE_AUTO_RETRY);
    SSL_set_mode(tls_.get(), SSL_MODE_RELEASE_BUFFERS);
  }
  return call_tls([this](std::size_t& /*bytes*/) { return SSL_accept(tls_.get()); });
}

TlsSocket::Outcome TlsSocket::read(std::span<char> into) {
  if (into.empty()) return {};
  if (tls_) {
    return call_tls(
        [&](std::size_t& bytes) { return SSL_read_ex(tls_.get(), into.data(), into.size(), &bytes); });
  }
  boost::system::error_code error;
  const std::size_t bytes = socket_.read_some(asio::buffer(into.data(), into.size()), error);
  return plain_outcome(bytes, error, Plain::wait_read);
}

TlsSocket::Outcome TlsSocket::write(std::string_view bytes) {
  if (tls_) {
    return call_tls(
        [&](std::size_t& sent) { return SSL_write_ex(tls_.get(), bytes.data(), bytes.size(), &sent); });
  }
  boost::system::error_code error;
  const std::size_t sent = socket_.write_some(asio::buffer(bytes), error);
  return plain_outcome(sent, error, Plain::wait_write);
}

void TlsSocket::stop_sending() {
  tls_.reset();
  boost::system::error_code ignored;
  socket_.shutdown(Plain::shutdown_send, ignored);
}

}  // namespace holdfast::inline transport
