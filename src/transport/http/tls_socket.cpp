#include "transport/http/tls_socket.h"

#include <netinet/tcp.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <poll.h>
#include <unistd.h>

#include <utility>

namespace holdfast::inline transport {
namespace {

namespace asio = boost::asio;

// A browser sends 2 kB with a post-quantum key, and twice that if it is asked for another.
constexpr std::size_t kUsualHandshakeBytes = 8 << 10;
constexpr std::size_t kMaxHandshakeBytes = 32 << 10;
// What OpenSSL holds: for a handshake, for a record that has begun, and for the longest hello, which it sets
// aside as soon as four bytes announce it.
constexpr std::size_t kHandshakeHolds = 64 << 10;
constexpr std::size_t kRecordHolds = 17 << 10;
constexpr std::size_t kAnnouncedHelloHolds = 176 << 10;
// It keeps a hello's lists for as long as the connection lasts, with a pointer for every two bytes.
constexpr std::size_t kHeldPerHelloByte = 8;

TlsSocket::Outcome plain_outcome(std::size_t bytes, boost::system::error_code error,
                                 TlsSocket::Plain::wait_type awaits) {
  if (error == asio::error::would_block) return {.awaits = awaits};
  return {.bytes = bytes, .error = error};
}

void set_corked(TlsSocket::Plain& socket, bool is_corked) {
  const int value = is_corked ? 1 : 0;
  setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_CORK, &value, sizeof value);
}

bool has_hung_up(TlsSocket::Plain& socket) {
  pollfd watched{.fd = socket.native_handle(), .events = POLLRDHUP, .revents = 0};
  return poll(&watched, 1, 0) == 1;
}

}  // namespace

TlsSocket::TlsSocket(Plain socket, HttpsIdentity identity, std::size_t record_bytes)
    : socket_(std::move(socket)),
      identity_(std::move(identity)),
      record_bytes_(record_bytes),
      tls_(nullptr, SSL_free) {
  socket_.non_blocking(true);
}

template <typename Call>
TlsSocket::Outcome TlsSocket::call_tls(Call call) {
  // By now the descriptor may be another connection's.
  if (!socket_.is_open()) return {.error = asio::error::operation_aborted};
  ERR_clear_error();
  std::size_t bytes = 0;
  const int error = SSL_get_error(tls_.get(), call(bytes));
  sent_bytes_ = BIO_number_written(SSL_get_wbio(tls_.get()));
  switch (error) {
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

void TlsSocket::move_to(asio::io_context& io) {
  Plain moved(io.get_executor());
  boost::system::error_code error;
  const asio::ip::tcp protocol = socket_.local_endpoint(error).protocol();
  if (!error) {
    const int descriptor = socket_.release();
    if (moved.assign(protocol, descriptor, error)) ::close(descriptor);
    moved.non_blocking(true, error);
  }
  socket_ = std::move(moved);
}

void TlsSocket::follow_peer() {
  std::uint8_t first = SSL3_RT_HANDSHAKE;
  boost::system::error_code ignored;
  socket_.receive(asio::buffer(&first, 1), Plain::message_peek, ignored);
  if (first != SSL3_RT_HANDSHAKE) identity_.reset();
}

Address TlsSocket::peer() const {
  boost::system::error_code ignored;
  const auto peer = socket_.remote_endpoint(ignored);
  const asio::ip::address ip = peer.address();
  return {(ip.is_v6() ? ip.to_v6() : asio::ip::make_address_v6(asio::ip::v4_mapped, ip.to_v4())).to_bytes(),
          peer.port()};
}

bool TlsSocket::is_exposed() const {
  if (identity_) return false;
  boost::system::error_code error;
  const asio::ip::address peer = socket_.remote_endpoint(error).address();
  if (error) return true;
  const bool is_mapped = peer.is_v6() && peer.to_v6().is_v4_mapped();
  const bool is_loopback = is_mapped
                               ? asio::ip::make_address_v4(asio::ip::v4_mapped, peer.to_v6()).is_loopback()
                               : peer.is_loopback();
  return !is_loopback && peer != socket_.local_endpoint(error).address();
}

TlsSocket::Outcome TlsSocket::handshake() {
  if (!identity_) return {};
  if (!socket_.is_open()) return {.error = asio::error::operation_aborted};
  if (!tls_) {
    // It gave up while it waited its turn. Answering such hellos would keep a long queue long for ever.
    if (has_hung_up(socket_)) return {.error = asio::error::eof};
    tls_.reset(SSL_new(identity_.get()));
    if (!tls_ || SSL_set_fd(tls_.get(), socket_.native_handle()) != 1)
      return {.error = asio::error::no_memory};
    // Without auto-retry, a record that has no data for us ends the call.
    SSL_clear_mode(tls_.get(), SSL_MODE_AUTO_RETRY);
    SSL_set_mode(tls_.get(), SSL_MODE_RELEASE_BUFFERS | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER);
    SSL_set_max_send_fragment(tls_.get(), static_cast<long>(record_bytes_));
  }
  const Outcome outcome = call_tls([this](std::size_t& /*bytes*/) { return SSL_accept(tls_.get()); });
  handshake_bytes_ = used_bytes_ = received_bytes();
  if (handshake_bytes_ > kMaxHandshakeBytes) return {.error = asio::error::message_size};
  is_established_ = !outcome.awaits && !outcome.error;
  return outcome;
}

TlsSocket::Outcome TlsSocket::read(std::span<char> into) {
  if (into.empty()) return {};
  if (tls_) {
    const Outcome outcome = call_tls(
        [&](std::size_t& bytes) { return SSL_read_ex(tls_.get(), into.data(), into.size(), &bytes); });
    // OpenSSL refuses to renegotiate, but only once it has gathered the whole hello.
    if (awaits_hello()) return {.error = asio::error::connection_reset};
    if (!outcome.awaits) used_bytes_ = received_bytes();
    return outcome;
  }
  boost::system::error_code error;
  const std::size_t bytes = socket_.read_some(asio::buffer(into.data(), into.size()), error);
  return plain_outcome(bytes, error, Plain::wait_read);
}

TlsSocket::Outcome TlsSocket::write(std::string_view bytes) {
  if (tls_) {
    // Or else each record of a download would cross the network's stack by itself.
    const bool gathers = record_bytes_ == kLargestRecordBytes && bytes.size() > record_bytes_;
    if (gathers) set_corked(socket_, true);
    const Outcome outcome = call_tls(
        [&](std::size_t& sent) { return SSL_write_ex(tls_.get(), bytes.data(), bytes.size(), &sent); });
    if (gathers) set_corked(socket_, false);
    return outcome;
  }
  boost::system::error_code error;
  const std::size_t sent = socket_.write_some(asio::buffer(bytes), error);
  sent_bytes_ += sent;
  return plain_outcome(sent, error, Plain::wait_write);
}

void TlsSocket::stop_sending() {
  tls_.reset();
  boost::system::error_code ignored;
  socket_.shutdown(Plain::shutdown_send, ignored);
}

void TlsSocket::close() {
  tls_.reset();
  boost::system::error_code ignored;
  socket_.close(ignored);
}

std::size_t TlsSocket::received_bytes() const {
  return tls_ ? BIO_number_read(SSL_get_rbio(tls_.get())) : 0;
}

bool TlsSocket::awaits_hello() const {
  if (!tls_) return false;
  const OSSL_HANDSHAKE_STATE state = SSL_get_state(tls_.get());
  return state == TLS_ST_BEFORE || state == TLS_ST_SR_CLNT_HELLO;
}

std::size_t TlsSocket::held_bytes() const {
  if (!tls_) return 0;
  const std::size_t lists =
      handshake_bytes_ > kUsualHandshakeBytes ? kHeldPerHelloByte * handshake_bytes_ : 0;
  if (is_established_) return lists + (received_bytes() > used_bytes_ ? kRecordHolds : 0);
  return lists + kHandshakeHolds +
         (SSL_get_state(tls_.get()) == TLS_ST_SR_CLNT_HELLO ? kAnnouncedHelloHolds : 0);
}

}  // namespace holdfast::inline transport
