#include "transport/http/server.h"

#include <netinet/tcp.h>

#include <algorithm>
#include <atomic>
#include <boost/asio/ip/v6_only.hpp>
#include <boost/asio/steady_timer.hpp>
#include <csignal>
#include <system_error>
#include <thread>
#include <utility>

#include "transport/http/link.h"
#include "transport/http/session.h"
#include "transport/net/clock.h"

namespace holdfast::inline transport {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

constexpr int kUnsentLowWaterBytes = 16 << 10;
constexpr std::size_t kMaxHandedOverBytes = 16 << 20;
constexpr auto kAcceptErrorGap = 100ms;

struct Batch {
  struct Item {
    ConnectionId connection{};
    std::size_t size = 0;
    bool is_urgent = false;
    bool is_answer = false;
    bool closes = false;
  };
  std::vector<Item> items;
  Bytes bytes;
};

tcp::endpoint to_endpoint(const Address& address) {
  const asio::ip::address_v6 ip(address.ip);
  if (ip.is_v4_mapped()) {
    return {asio::ip::make_address_v4(asio::ip::v4_mapped, ip), address.port};
  }
  return {ip, address.port};
}

}  // namespace

class HttpServer::Core {
 public:
  explicit Core(HttpServerConfig config) : config_(std::move(config)) {
    listen();
    accept();
    tick();
    thread_ = std::thread([this] {
      // OpenSSL writes with no MSG_NOSIGNAL.
      sigset_t broken_pipe;
      sigemptyset(&broken_pipe);
      sigaddset(&broken_pipe, SIGPIPE);
      pthread_sigmask(SIG_BLOCK, &broken_pipe, nullptr);
      share_.run();
    });
    pthread_getcpuclockid(thread_.native_handle(), &cpu_clock_);
  }

  ~Core() {  // NOLINT(bugprone-exception-escape): only if memory has run out
    asio::post(io_, [this] {
      acceptor_.close();
      share_.open();
      accept_timer_.cancel();
      tick_timer_.cancel();
      for (const auto& [id, session] : sessions_) {
        session->abort();
      }
    });
    thread_.join();
  }

  [[nodiscard]] std::uint16_t port() const { return config_.listen.port; }

  [[nodiscard]] bool has_bbr() const { return has_bbr_; }

  [[nodiscard]] Duration cpu_time() const { return thread_cpu_time(cpu_clock_); }

  [[nodiscard]] ThreadShare& share() { return share_; }

  void set_identity(HttpsIdentity identity) {
    asio::post(io_, [this, identity = std::move(identity)] { config_.identity = identity; });
  }

  void send(Batch::Item item, ByteView head, ByteView body) {
    if (handed_over_bytes_.load(std::memory_order_relaxed) + batch_.bytes.size() < kMaxHandedOverBytes) {
      item.size = head.size() + body.size();
      batch_.items.push_back(item);
      batch_.bytes.insert(batch_.bytes.end(), head.begin(), head.end());
      batch_.bytes.insert(batch_.bytes.end(), body.begin(), body.end());
    }
  }

  void close(ConnectionId connection) { batch_.items.push_back({.connection = connection, .closes = true}); }

  void flush() {
    if (!batch_.items.empty()) {
      handed_over_bytes_ += batch_.bytes.size();
      asio::post(io_, [this, batch = std::exchange(batch_, {})] { deliver(batch); });
    }
  }

 private:
  void listen() {
    const tcp::endpoint endpoint = to_endpoint(config_.listen);
    acceptor_.open(endpoint.protocol());
    acceptor_.set_option(tcp::acceptor::reuse_address(true));
    if (endpoint.address().is_v6()) acceptor_.set_option(asio::ip::v6_only(false));
    // Connections inherit these three.
    acceptor_.set_option(tcp::no_delay(true));
    setsockopt(acceptor_.native_handle(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kUnsentLowWaterBytes, sizeof(int));
    has_bbr_ = setsockopt(acceptor_.native_handle(), IPPROTO_TCP, TCP_CONGESTION, "bbr", 3) == 0;
    HttpLink::Error error;
    if (acceptor_.bind(endpoint, error) || acceptor_.listen(tcp::acceptor::max_listen_connections, error)) {
      throw std::system_error(error.value(), std::generic_category(),
                              "cannot listen on TCP " + endpoint.address().to_string() + " port " +
                                  std::to_string(endpoint.port()));
    }
    config_.listen.port = acceptor_.local_endpoint().port();
  }

  void accept() {
    acceptor_.async_accept(io_.get_executor(), [this](HttpLink::Error error, HttpLink::Socket socket) {
      if (!acceptor_.is_open()) {
        return;
      }
      if (!error && make_room()) {
        const ConnectionId id{kWebSocketIdBit | ++accepted_};
        sessions_[id] = HttpSession::start(
            id, std::make_shared<HttpLink>(std::move(socket), config_.identity, share_, input_), config_,
            [this, id] { sessions_.erase(id); });
      }
      // In the lane of the handshakes, so that a crowd waits in the kernel, where it has no time limit.
      if (!error) return share_.in_turn(ThreadShare::Lane::kArrivals, [this] { accept(); });
      accept_timer_.expires_after(kAcceptErrorGap);
      accept_timer_.async_wait([this](HttpLink::Error /*cancelled*/) { accept(); });
    });
  }

  bool make_room() {
    if (sessions_.size() < config_.max_connections) {
      return true;
    }
    const auto oldest =
        std::ranges::find_if(sessions_, [](auto& entry) { return !entry.second->is_websocket(); });
    if (oldest == sessions_.end()) {
      return false;
    }
    oldest->second->abort();
    sessions_.erase(oldest);
    return true;
  }

  void tick() {
    for (const auto& [id, session] : sessions_) {
      session->tick();
    }
    if (acceptor_.is_open()) {
      tick_timer_.expires_after(1s);
      tick_timer_.async_wait([this](HttpLink::Error /*cancelled*/) { tick(); });
    }
  }

  void deliver(const Batch& batch) {
    share_.note_work(ThreadShare::Lane::kWaiters);
    ByteView rest = batch.bytes;
    for (const Batch::Item& item : batch.items) {
      if (const auto found = sessions_.find(item.connection); found != sessions_.end()) {
        if (!item.closes && !item.is_answer) {
          share_.note_websocket_work();
          found->second->note_streaming();
        }
        item.closes ? found->second->close() : found->second->send(rest.first(item.size), item.is_urgent);
      }
      rest = rest.subspan(item.size);
    }
    handed_over_bytes_ -= batch.bytes.size();
  }

  HttpServerConfig config_;
  bool has_bbr_ = false;
  Batch batch_;  // the sending thread's
  std::atomic<std::size_t> handed_over_bytes_ = 0;

  InputBudgets input_;
  asio::io_context io_{1};
  tcp::acceptor acceptor_{io_};
  asio::steady_timer accept_timer_{io_};
  asio::steady_timer tick_timer_{io_};
  ThreadShare share_{io_};
  std::uint64_t accepted_ = 0;
  std::map<ConnectionId, std::shared_ptr<HttpSession>> sessions_;  // oldest first
  std::thread thread_;
  clockid_t cpu_clock_{};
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
  return core_->cpu_time();
}

Duration HttpServer::websocket_cpu_time() const {
  return core_->share().websocket_time();
}

void HttpServer::set_identity(HttpsIdentity identity) {
  core_->set_identity(std::move(identity));
}

void HttpServer::limit_downloads(double mbps) {
  core_->share().limit_downloads(mbps);
}

void HttpServer::send(ConnectionId connection, ByteView head, ByteView body, bool is_urgent) {
  core_->send({.connection = connection, .is_urgent = is_urgent}, head, body);
}

void HttpServer::answer(ConnectionId connection, ByteView head, ByteView body) {
  core_->send({.connection = connection, .is_answer = true}, head, body);
}

void HttpServer::close(ConnectionId connection) {
  core_->close(connection);
}

void HttpServer::flush() {
  core_->flush();
}

}  // namespace holdfast::inline transport
