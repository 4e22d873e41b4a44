#include "service/ingest/tcp_port.h"

#include <thread>

#include "transport/http/tls_socket.h"
#include "transport/net/addresses.h"
#include "transport/net/host_limits.h"
#include "transport/net/keep_alive.h"

namespace holdfast::inline service {
namespace {

using boost::asio::ip::tcp;

constexpr Duration kPauseAfterAnError = 50ms;
constexpr Duration kCallersAbsence = 5s;

}  // namespace

TcpCall::TcpCall(std::shared_ptr<TlsSocket> socket) : socket_(std::move(socket)), peer_(socket_->peer()) {}

std::optional<std::size_t> TcpCall::read(std::span<std::uint8_t> into) {
  const TlsSocket::Outcome outcome = has_shaken_hands_
                                         ? socket_->read({reinterpret_cast<char*>(into.data()), into.size()})
                                         : socket_->handshake();
  if (outcome.error) return std::nullopt;
  awaited_.reset();
  if (outcome.awaits) {
    awaited_ = {.fd = socket_->plain().native_handle(),
                .events = static_cast<short>(outcome.awaits == tcp::socket::wait_read ? POLLIN : POLLOUT)};
  } else {
    has_shaken_hands_ = true;
  }
  return outcome.bytes;
}

bool TcpCall::write(ByteView bytes) {
  return bytes.empty() ||
         socket_->write({reinterpret_cast<const char*>(bytes.data()), bytes.size()}).bytes == bytes.size();
}

struct TcpPort::Listener {
  boost::asio::io_context unrun;
  tcp::acceptor acceptor{unrun};
};

TcpPort::TcpPort(const Address& place) try : listener_(std::make_unique<Listener>()) {
  listener_->acceptor = {listener_->unrun, {boost::asio::ip::make_address(format_ip(place)), place.port}};
  listener_->acceptor.non_blocking(true);
} catch (const boost::system::system_error& error) {
  throw std::runtime_error("cannot listen on TCP " + format_address(place) + ": " + error.code().message());
}

TcpPort::~TcpPort() = default;

pollfd TcpPort::awaited() const {
  return {.fd = listener_->acceptor.native_handle(), .events = POLLIN};
}

std::optional<TcpCall> TcpPort::accept(HttpsIdentity identity) {
  boost::system::error_code error;
  TlsSocket::Plain socket = listener_->acceptor.accept(listener_->unrun.get_executor(), error);
  if (error == boost::asio::error::would_block) return std::nullopt;
  if (error) {
    if (error == boost::asio::error::no_descriptors) note_reached(HostLimit::kFiles);
    std::this_thread::sleep_for(kPauseAfterAnError);
    return std::nullopt;
  }
  keep_tcp_alive(socket.native_handle(), kCallersAbsence);
  return TcpCall(std::make_shared<TlsSocket>(std::move(socket), std::move(identity)));
}

}  // namespace holdfast::inline service
