#include "transport/http/server.h"

#include <netinet/tcp.h>

#include <atomic>
#include <boost/asio/ip/v6_only.hpp>
#include <boost/asio/steady_timer.hpp>
#include <deque>
#include <optional>
#include <ranges>
#include <system_error>
#include <utility>

#include "transport/http/door.h"
#include "transport/http/link.h"
#include "transport/http/websocket_thread.h"
#include "transport/net/clock.h"
#include "transport/net/file_limit.h"
#include "transport/net/host_limits.h"
#include "transport/net/socket_buffers.h"

namespace holdfast::inline transport {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

constexpr int kUnsentLowWaterBytes = 16 << 10;
constexpr int kUnsentOfADownload = 128 << 10;
constexpr int kAcceptedWithOne = 31;
constexpr auto kAcceptErrorGap = 100ms;
// The kernel cuts it to net.core.somaxconn. The C library's own maximum is only that setting's default.
constexpr int kListenQueue = 65535;

// Before the connection that was just taken. For a listener these fields are its queue's length and limit.
bool was_half_full(tcp::acceptor& acceptor) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(acceptor.native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return 2 * (info.tcpi_unacked + 1) >= info.tcpi_sacked;
}

tcp::endpoint to_endpoint(const Address& address) {
  const asio::ip::address_v6 ip(address.ip);
  if (ip.is_v4_mapped()) {
    return {asio::ip::make_address_v4(asio::ip::v4_mapped, ip), address.port};
  }
  return {ip, address.port};
}

}  // namespace

std::size_t files_for_connections() {
  const std::size_t files = raise_file_limit();
  return files - std::max(files / 8, std::min<std::size_t>(files / 2, 1024));
}

class HttpServer::Core {
 public:
  explicit Core(HttpServerConfig config)
      : commons_{.config = std::move(config), .hand_over = [this](Upgrade upgrade) {
                   WebSocketThread& thread = thread_of(upgrade.id);
                   thread.take_over(std::move(upgrade));
                 }} {
    // Half of the files are left for the rest of any other server, and a download from disk holds one more.
    std::size_t& cap = commons_.config.max_connections;
    cap = std::min(cap,
                   commons_.config.websockets != nullptr ? files_for_connections() : raise_file_limit() / 3);
    commons_.downloads.is_main_work = commons_.config.is_for_downloads;
    // No thread starts until it listens, since that may fail.
    asio::io_context unrun;
    tcp::acceptor listening = listen(unrun);
    while (streams_.size() < commons_.config.senders) streams_.emplace_back(commons_);
    while (doors_.size() < commons_.config.doors) doors_.emplace_back(commons_);
    asio::io_context& first = doors_.front().io();
    const tcp protocol = listening.local_endpoint().protocol();
    acceptor_.emplace(first, protocol, listening.release());
    acceptor_->non_blocking(true);
    accept_timer_.emplace(first);
    asio::post(first, [this] { accept(); });
  }

  // Each thread stops after those that hand it connections.
  ~Core() {  // NOLINT(bugprone-exception-escape): only if memory has run out
    doors_.front().stop([this] {
      acceptor_->close();
      accept_timer_->cancel();
    });
    for (Door& door : doors_ | std::views::drop(1)) door.stop([] {});
    for (WebSocketThread& each : streams_) each.stop();
  }

  [[nodiscard]] std::uint16_t port() const { return commons_.config.listen.port; }

  [[nodiscard]] bool has_bbr() const { return has_bbr_; }

  [[nodiscard]] Duration mean_of(Duration (WebSocketThread::*time)() const) const {
    Duration sum{};
    for (const WebSocketThread& each : streams_) sum += (each.*time)();
    return sum / std::ssize(streams_);
  }

  // By a hash, since pages and WebSockets may take turns at the ids.
  WebSocketThread& thread_of(ConnectionId id) {
    return streams_[(raw(id) * 0x9e37'79b9'7f4a'7c15 >> 32) * streams_.size() >> 32];
  }

  void limit_downloads(double mbps) { commons_.downloads.mbps = mbps; }

  void set_identity(HttpsIdentity identity) {
    asio::post(doors_.front().io(), [this, identity = std::move(identity)] {
      carry_sessions_over(commons_.config.identity, identity);
      commons_.config.identity = identity;
    });
  }

  void flush(std::size_t sender) {
    for (WebSocketThread& each : streams_) each.flush(sender);
  }

 private:
  tcp::acceptor listen(asio::io_context& io) {
    tcp::acceptor acceptor(io);
    const tcp::endpoint endpoint = to_endpoint(commons_.config.listen);
    acceptor.open(endpoint.protocol());
    acceptor.set_option(tcp::acceptor::reuse_address(true));
    if (endpoint.address().is_v6()) acceptor.set_option(asio::ip::v6_only(false));
    // Connections inherit these three.
    acceptor.set_option(tcp::no_delay(true));
    setsockopt(acceptor.native_handle(), IPPROTO_TCP, TCP_NOTSENT_LOWAT,
               commons_.config.is_for_downloads ? &kUnsentOfADownload : &kUnsentLowWaterBytes, sizeof(int));
    has_bbr_ = setsockopt(acceptor.native_handle(), IPPROTO_TCP, TCP_CONGESTION, "bbr", 3) == 0;
    HttpLink::Error error;
    if (acceptor.bind(endpoint, error) || acceptor.listen(kListenQueue, error)) {
      throw std::system_error(error.value(), std::generic_category(),
                              "cannot listen on TCP " + endpoint.address().to_string() + " port " +
                                  std::to_string(endpoint.port()));
    }
    commons_.config.listen.port = acceptor.local_endpoint().port();
    return acceptor;
  }

  // One for each round of the first door's work. So a crowd that the doors cannot keep up with waits in the
  // kernel, where it has no time limit.
  void accept() {
    Door& door = doors_[accepted_ % doors_.size()];
    acceptor_->async_accept(door.io().get_executor(), [this, &door](HttpLink::Error error,
                                                                    HttpLink::Socket socket) {
      if (!acceptor_->is_open()) return;
      // The kernel counts a stray reset as a drop too.
      const std::uint32_t drops = overflows_.take(acceptor_->native_handle());
      if (drops > 0 && was_half_full(*acceptor_)) note_reached(HostLimit::kListenQueue, drops);
      if (error == asio::error::no_descriptors) note_reached(HostLimit::kFiles);
      if (!error) {
        admit(door, std::move(socket));
        // Rounds of downloads are long, and a handshake costs less than a segment.
        for (int more = commons_.config.is_for_downloads ? kAcceptedWithOne : 0; more > 0 && !error; --more) {
          Door& next = doors_[accepted_ % doors_.size()];
          HttpLink::Socket waiting = acceptor_->accept(next.io().get_executor(), error);
          if (!error) admit(next, std::move(waiting));
        }
        return accept();
      }
      accept_timer_->expires_after(kAcceptErrorGap);
      accept_timer_->async_wait([this](HttpLink::Error /*cancelled*/) { accept(); });
    });
  }

  void admit(Door& door, HttpLink::Socket socket) {
    const std::size_t record_bytes =
        commons_.config.is_for_downloads ? TlsSocket::kLargestRecordBytes : TlsSocket::kRecordBytes;
    door.admit(ConnectionId{kWebSocketIdBit | ++accepted_},
               TlsSocket(std::move(socket), commons_.config.identity, record_bytes));
  }

  HttpCommons commons_;
  bool has_bbr_ = false;
  std::deque<WebSocketThread> streams_;
  std::deque<Door> doors_;
  // These four, and the identity, belong to the first door's thread.
  std::optional<tcp::acceptor> acceptor_;
  std::optional<asio::steady_timer> accept_timer_;
  std::uint64_t accepted_ = 0;
  ArrivalDrops overflows_;
};

HttpServer::HttpServer(HttpServerConfig config) : core_(std::make_unique<Core>(std::move(config))) {}

HttpServer::~HttpServer() = default;

std::uint16_t HttpServer::port() const {
  return core_->port();
}

bool HttpServer::has_bbr() const {
  return core_->has_bbr();
}

Duration HttpServer::cpu_time() const {
  return core_->mean_of(&WebSocketThread::cpu_time);
}

Duration HttpServer::websocket_cpu_time() const {
  return core_->mean_of(&WebSocketThread::streaming_time);
}

void HttpServer::set_identity(HttpsIdentity identity) {
  core_->set_identity(std::move(identity));
}

void HttpServer::limit_downloads(double mbps) {
  core_->limit_downloads(mbps);
}

void HttpServer::send(ConnectionId connection, ByteView head, ByteView body, bool is_urgent,
                      std::size_t sender) {
  core_->thread_of(connection).queue(sender, {.connection = connection, .is_urgent = is_urgent}, head, body);
}

void HttpServer::answer(ConnectionId connection, ByteView head, ByteView body, std::size_t sender) {
  core_->thread_of(connection).queue(sender, {.connection = connection, .is_answer = true}, head, body);
}

void HttpServer::close(ConnectionId connection, std::size_t sender) {
  core_->thread_of(connection).queue(sender, {.connection = connection, .closes = true});
}

void HttpServer::flush(std::size_t sender) {
  core_->flush(sender);
}

}  // namespace holdfast::inline transport
