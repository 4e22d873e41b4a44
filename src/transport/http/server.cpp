#include "transport/http/server.h"

#include <netinet/tcp.h>

#include <algorithm>
#include <atomic>
#include <boost/asio/ip/v6_only.hpp>
#include <boost/asio/steady_timer.hpp>
#include <system_error>
#include <thread>
#include <utility>

#include "core/base/invariant.h"
#include "transport/http/link.h"
#include "transport/http/session.h"
#include "transport/net/clock.h"

namespace holdfast::inline transport {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using TlsContext = asio::ssl::context;

constexpr int kUnsentLowWaterBytes = 16 << 10;
constexpr std::size_t kMaxHandedOverBytes = 16 << 20;
// TLS handshakes get a third of the thread that serves WebSocket viewers.
constexpr int kTimePerHandshakeWork = 3;
constexpr Duration kHandshakeWorkBesideSigning = 900us;
constexpr auto kAcceptErrorGap = 100ms;
// OpenSSL 3.0 would also agree to ffdhe8192, which stops the thread for 0.1 s.
constexpr const char* kKeyExchanges = "X25519:P-256:P-384";

struct Batch {
  struct Item {
    ConnectionId connection{};
    std::size_t size = 0;
    bool is_urgent = false;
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

// The CPU time that this thread has spent on handshakes, since it was last taken.
thread_local Duration handshake_work{};

// OpenSSL calls this at each step of a handshake, and when it has to wait.
void time_handshake(const SSL* /*link*/, int where, int /*result*/) {
  thread_local std::optional<Duration> last_step;
  const Duration now = thread_cpu_time();
  if (last_step) handshake_work += now - *last_step;
  last_step = (where & SSL_CB_LOOP) != 0 ? std::optional(now) : std::nullopt;
}

std::shared_ptr<TlsContext> load_tls(const HttpServerConfig& config) {
  if (config.certificate.empty()) {
    return nullptr;
  }
  auto context = std::make_shared<TlsContext>(TlsContext::tls_server);
  context->set_options(TlsContext::default_workarounds | TlsContext::no_tlsv1 | TlsContext::no_tlsv1_1);
  invariant(SSL_CTX_set1_groups_list(context->native_handle(), kKeyExchanges) == 1, "OpenSSL has the curves");
  SSL_CTX_set_info_callback(context->native_handle(), time_handshake);
  context->set_password_callback([](auto /*size*/, auto /*purpose*/) { return std::string(); });
  HttpLink::Error error;
  if (context->use_certificate_chain_file(config.certificate, error)) {
    throw std::runtime_error("certificate " + config.certificate + ": " + error.message());
  }
  if (context->use_private_key_file(config.private_key, TlsContext::pem, error)) {
    throw std::runtime_error("private key " + config.private_key + ": " + error.message() +
                             "; check that its lines are whole and not indented");
  }
  if (SSL_CTX_check_private_key(context->native_handle()) != 1) {
    throw std::runtime_error("private key " + config.private_key + ": is not the key of " +
                             config.certificate);
  }
  return context;
}

// RSA-4096 takes a hundred times as long to sign as ECDSA, so the key is timed.
Duration accept_gap(TlsContext* tls) {
  if (tls == nullptr) return {};
  Duration least = Duration::max();
  // The first signature also prepares the key.
  for (int round = 0; round < 2; ++round) {
    const std::unique_ptr<EVP_MD_CTX, void (*)(EVP_MD_CTX*)> signer(EVP_MD_CTX_new(), EVP_MD_CTX_free);
    EVP_PKEY* key = SSL_CTX_get0_privatekey(tls->native_handle());
    Bytes signature(EVP_PKEY_get_size(key));
    std::size_t size = signature.size();
    const std::uint8_t text = 0;
    const Duration before = thread_cpu_time();
    if (EVP_DigestSignInit(signer.get(), nullptr, nullptr, nullptr, key) != 1 ||
        EVP_DigestSign(signer.get(), signature.data(), &size, &text, 1) != 1) {
      throw std::runtime_error("the private key cannot sign");
    }
    least = std::min(least, thread_cpu_time() - before);
  }
  return kTimePerHandshakeWork * (least + kHandshakeWorkBesideSigning);
}

}  // namespace

class HttpServer::Core {
 public:
  explicit Core(HttpServerConfig config) : config_(std::move(config)), tls_(load_tls(config_)) {
    listen();
    accept();
    tick();
    thread_ = std::thread([this] { io_.run(); });
    pthread_getcpuclockid(thread_.native_handle(), &cpu_clock_);
  }

  ~Core() {  // NOLINT(bugprone-exception-escape): only if memory has run out
    asio::post(io_, [this] {
      acceptor_.close();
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

  void reload_certificate() {
    const std::shared_ptr<TlsContext> tls = load_tls(config_);
    asio::post(io_, [this, tls, gap = accept_gap(tls.get())] {
      tls_ = tls;
      accept_gap_ = gap;
    });
  }

  void send(ConnectionId connection, ByteView head, ByteView body, bool is_urgent) {
    if (handed_over_bytes_.load(std::memory_order_relaxed) + batch_.bytes.size() < kMaxHandedOverBytes) {
      batch_.items.push_back(
          {.connection = connection, .size = head.size() + body.size(), .is_urgent = is_urgent});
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
        sessions_[id] = HttpSession::start(id, std::make_shared<HttpLink>(std::move(socket), tls_.get()),
                                           config_, [this, id] { sessions_.erase(id); });
      }
      // On a crowded core a handshake costs more than it did when the key was loaded.
      const Duration gap = std::max(accept_gap_, kTimePerHandshakeWork * std::exchange(handshake_work, {}));
      accept_timer_.expires_after(error ? kAcceptErrorGap : gap);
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
    ByteView rest = batch.bytes;
    for (const Batch::Item& item : batch.items) {
      if (const auto found = sessions_.find(item.connection); found != sessions_.end()) {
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

  asio::io_context io_{1};
  tcp::acceptor acceptor_{io_};
  asio::steady_timer accept_timer_{io_};
  asio::steady_timer tick_timer_{io_};
  std::shared_ptr<TlsContext> tls_;
  Duration accept_gap_ = accept_gap(tls_.get());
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

void HttpServer::reload_certificate() {
  core_->reload_certificate();
}

void HttpServer::send(ConnectionId connection, ByteView head, ByteView body, bool is_urgent) {
  core_->send(connection, head, body, is_urgent);
}

void HttpServer::close(ConnectionId connection) {
  core_->close(connection);
}

void HttpServer::flush() {
  core_->flush();
}

}  // namespace holdfast::inline transport
