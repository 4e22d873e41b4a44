#include "lab/swarm/web_client.h"

#include <boost/asio/ssl.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl.hpp>
#include <boost/beast/websocket.hpp>
#include <boost/beast/websocket/ssl.hpp>
#include <deque>

#include "core/base/terms.h"

namespace holdfast::inline lab {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;

using Error = beast::error_code;
using Plain = beast::tcp_stream;
using Secure = beast::ssl_stream<Plain>;
using Next = std::function<void(Error)>;

constexpr std::size_t kMaxWaitingMessages = 64;
constexpr Duration kLongestPoll = 10ms;

void connect(Plain& stream, const WebTarget& target, Next next) {
  const asio::ip::tcp::endpoint server(asio::ip::make_address(format_ip(target.address)),
                                       target.address.port);
  stream.async_connect(server, [&stream, next = std::move(next)](Error error) {
    if (!error) error = stream.socket().set_option(asio::ip::tcp::no_delay(true), error);
    next(error);
  });
}

void connect(Secure& stream, const WebTarget& target, Next next) {
  stream.set_verify_mode(asio::ssl::verify_peer);
  stream.set_verify_callback(asio::ssl::host_name_verification(target.place.host));
  SSL_set_tlsext_host_name(stream.native_handle(), target.place.host.c_str());
  connect(stream.next_layer(), target, [&stream, next = std::move(next)](Error error) {
    if (error) return next(error);
    stream.async_handshake(asio::ssl::stream_base::client, next);
  });
}

template <typename Stream>
class Fetch : public std::enable_shared_from_this<Fetch<Stream>> {
 public:
  template <typename... Arguments>
  explicit Fetch(Arguments&... arguments) : stream_(arguments...) {}

  void start(const WebTarget& target, Duration timeout, WebClient::Answer answer) {
    answer_ = std::move(answer);
    request_ = {http::verb::get, target.path, 11};
    request_.set(http::field::host, format_host_port(target.place));
    beast::get_lowest_layer(stream_).expires_after(timeout);
    connect(stream_, target, [self = this->shared_from_this()](Error error) {
      if (error) return self->answer_(0, error.message());
      http::async_write(self->stream_, self->request_, [self](Error, std::size_t) { self->read(); });
    });
  }

 private:
  void read() {
    http::async_read(stream_, buffer_, response_,
                     [self = this->shared_from_this()](Error error, std::size_t) {
                       if (error) return self->answer_(0, error.message());
                       self->answer_(static_cast<int>(self->response_.result_int()), self->response_.body());
                     });
  }

  Stream stream_;
  WebClient::Answer answer_;
  http::request<http::empty_body> request_;
  beast::flat_buffer buffer_;
  http::response<http::string_body> response_;
};

// Lives on while Asio has work for it.
template <typename Stream>
struct Session : std::enable_shared_from_this<Session<Stream>> {
  template <typename... Arguments>
  explicit Session(Arguments&... arguments) : stream(arguments...) {
    stream.binary(true);
    stream.read_message_max(kMaxMessageBytes);
  }

  void start(const WebTarget& target) {
    connect(stream.next_layer(), target, [self = this->shared_from_this(), target](Error error) {
      if (error) return self->fail();
      self->stream.async_handshake(format_host_port(target.place), target.path, [self](Error refusal) {
        if (refusal) return self->fail();
        self->opened = true;
        self->on_news();
        self->read();
      });
    });
  }

  void read() {
    if (!opened || failed || reading || inbox.size() >= kMaxWaitingMessages) return;
    reading = true;
    stream.async_read(buffer, [self = this->shared_from_this()](Error error, std::size_t size) {
      self->reading = false;
      if (error) return self->fail();
      const auto* first = static_cast<const std::uint8_t*>(self->buffer.data().data());
      self->inbox.emplace_back(first, first + size);
      self->buffer.clear();
      self->on_news();
      self->read();
    });
  }

  void write() {
    stream.async_write(asio::buffer(outbox.front()),
                       [self = this->shared_from_this()](Error error, std::size_t) {
                         if (error) return self->fail();
                         self->outbox.pop_front();
                         if (!self->outbox.empty()) return self->write();
                         if (self->abandoned) self->fail();
                       });
  }

  void fail() {
    failed = true;
    beast::get_lowest_layer(stream).close();
    on_news();
  }

  beast::websocket::stream<Stream, false> stream;
  std::function<void()> on_news;
  beast::flat_buffer buffer;
  std::deque<Bytes> inbox;
  std::deque<Bytes> outbox;
  bool opened = false;
  bool failed = false;
  bool reading = false;
  bool abandoned = false;
};

template <typename Stream>
class SessionHandle final : public WebSocket {
 public:
  template <typename... Arguments>
  SessionHandle(const WebTarget& target, std::function<void()> on_news, Arguments&... arguments)
      : session_(std::make_shared<Session<Stream>>(arguments...)) {
    session_->on_news = std::move(on_news);
    session_->start(target);
  }

  ~SessionHandle() override {
    session_->on_news = [] {};
    session_->abandoned = true;
    if (session_->outbox.empty()) session_->fail();
  }

  [[nodiscard]] bool opened() const override { return session_->opened; }
  [[nodiscard]] bool ended() const override { return session_->failed && session_->inbox.empty(); }

  void send(Bytes message) override {
    if (!session_->opened || session_->failed || session_->outbox.size() >= kMaxWaitingMessages) return;
    session_->outbox.push_back(std::move(message));
    if (session_->outbox.size() == 1) session_->write();
  }

  std::optional<Bytes> take_message() override {
    if (session_->inbox.empty()) return std::nullopt;
    Bytes message = std::move(session_->inbox.front());
    session_->inbox.pop_front();
    session_->read();
    return message;
  }

 private:
  std::shared_ptr<Session<Stream>> session_;
};

}  // namespace

struct WebClient::State {
  asio::ssl::context tls{asio::ssl::context::tls_client};
  asio::io_context io{1};
};

WebClient::WebClient(const std::string& ca_file) : state_(std::make_unique<State>()) {
  // A browser's order. A host's own may put P-384 first, which costs a relay ten times as much.
  SSL_CTX_set1_groups_list(state_->tls.native_handle(), "X25519:P-256:P-384");
  Error error;
  if (ca_file.empty()) {
    error = state_->tls.set_default_verify_paths(error);
  } else {
    error = state_->tls.load_verify_file(ca_file, error);
  }
  if (error) throw std::runtime_error("cannot read the CA file " + ca_file + ": " + error.message());
}

WebClient::~WebClient() = default;

void WebClient::get(const WebTarget& target, Duration timeout, Answer answer) {
  if (target.tls) {
    std::make_shared<Fetch<Secure>>(state_->io, state_->tls)->start(target, timeout, std::move(answer));
  } else {
    std::make_shared<Fetch<Plain>>(state_->io)->start(target, timeout, std::move(answer));
  }
}

std::unique_ptr<WebSocket> WebClient::open(const WebTarget& target, std::function<void()> on_news) {
  if (target.tls) {
    return std::make_unique<SessionHandle<Secure>>(target, std::move(on_news), state_->io, state_->tls);
  }
  return std::make_unique<SessionHandle<Plain>>(target, std::move(on_news), state_->io);
}

void WebClient::poll() {
  state_->io.restart();
  // Each browser has a CPU of its own. Here thousands of handshakes would stop viewers who are about to
  // abandon them.
  const auto until = std::chrono::steady_clock::now() + kLongestPoll;
  while (state_->io.poll_one() > 0 && std::chrono::steady_clock::now() < until) continue;
}

void WebClient::run_for(Duration span) {
  state_->io.restart();
  state_->io.run_for(span);
}

}  // namespace holdfast::inline lab
