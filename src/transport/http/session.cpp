#include "transport/http/session.h"

#include <algorithm>
#include <array>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/role.hpp>
#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>
#include <boost/beast/websocket/stream.hpp>
#include <sstream>
#include <utility>

#include "core/base/terms.h"
#include "transport/http/link.h"

namespace holdfast::inline transport {

// Beast finds these two by argument. The session itself closes the link, once the outbox has drained.
template <typename Handler>
void async_teardown(boost::beast::role_type /*role*/, HttpLink& link, Handler handler) {
  boost::asio::post(link.get_executor(), [done = std::move(handler)]() mutable { done(HttpLink::Error{}); });
}

void beast_close_socket(HttpLink& link) {  // NOLINT(misc-use-internal-linkage)
  link.close();
}

namespace {

namespace beast = boost::beast;
namespace http = beast::http;
using Request = http::request<http::string_body>;

constexpr std::uint32_t kMaxHeaderBytes = 16 << 10;
constexpr std::size_t kMaxBodyBytes = 16 << 10;
constexpr int kRequestSeconds = 10;
constexpr int kResponseSeconds = 60;
constexpr int kSilentSeconds = 30;
constexpr int kClosingSeconds = 2;
constexpr int kStreamingSeconds = 2;
constexpr std::chrono::milliseconds kAskAgainAfter{10};
// Past this, a message would arrive too late to help, and the relay's own repair does better.
constexpr std::size_t kMaxQueuedBytes = 64 << 10;
constexpr std::size_t kMaxUrgentBytes = 4 << 10;
// Only answers to a flood of pings can pass this.
constexpr std::size_t kMaxBacklogBytes = 2 * kMaxQueuedBytes;
constexpr int kMessagesPerSecond = 1000;

// A target may begin with a scheme and a host, as it does for a proxy (RFC 9112, section 3.2.2).
std::string origin_form(std::string_view target) {
  const std::size_t mark = target.find("://");
  if (target.starts_with('/') || mark == std::string_view::npos) return std::string(target);
  const std::string rest(target.substr(std::min(target.find_first_of("/?", mark + 3), target.size())));
  return rest.starts_with('/') ? rest : '/' + rest;
}

HttpRequest to_request(const Request& parsed) {
  HttpRequest request{
      .method = parsed.method() == http::verb::head ? "GET" : std::string(parsed.method_string()),
      .target = origin_form(parsed.target()),
      .body = parsed.body()};
  for (const auto& field : parsed) {
    std::string name(field.name_string());
    std::ranges::transform(name, name.begin(), [](unsigned char letter) { return std::tolower(letter); });
    request.headers.emplace(std::move(name), field.value());
  }
  return request;
}

bool may_have_body(const HttpResponse& response) {
  return response.status != 204 && response.status != 304;
}

std::string serialize_head(const HttpResponse& response, bool keep_alive) {
  http::response<http::empty_body> message(static_cast<http::status>(response.status), 11);
  message.set(http::field::content_type, response.content_type);
  message.set(http::field::cache_control, "no-store");
  message.set("X-Content-Type-Options", "nosniff");
  message.set("Referrer-Policy", "no-referrer");
  for (auto [name, value] : response.headers) {
    std::erase_if(value, [](char letter) { return letter == '\r' || letter == '\n'; });
    message.set(name, value);
  }
  message.keep_alive(keep_alive);
  if (may_have_body(response)) {
    message.content_length(response.body.size() + response.file.size());
  }
  std::ostringstream text;
  text << message.base();
  return std::move(text).str();
}

class Session final : public HttpSession, public std::enable_shared_from_this<Session> {
 public:
  Session(ConnectionId id, std::shared_ptr<HttpLink> link, const HttpServerConfig& config,
          std::function<void()> on_end)
      : id_(id), link_(std::move(link)), config_(config), on_end_(std::move(on_end)) {}

  void begin() {
    link_->handshake(config_.also_plain, [self = shared_from_this()](HttpLink::Error error) {
      error ? self->end() : self->read_request();
    });
  }

  [[nodiscard]] bool is_websocket() const override { return websocket_.has_value(); }

  void note_streaming() override {
    streaming_seconds_left_ = kStreamingSeconds;
    link_->set_streaming(true);
  }

  // Frames it here: Beast takes one message at a time, and a wake-up for each.
  void send(ByteView message, bool is_urgent) override {
    const bool is_behind = is_urgent ? link_->urgent_backlog() > kMaxUrgentBytes
                                     : link_->backlog() + message.size() > kMaxQueuedBytes;
    if (!open_ || is_behind) {
      return;
    }
    constexpr std::size_t kTwoByteLength = 126;
    const std::array<char, 4> header{'\x82', static_cast<char>(std::min(message.size(), kTwoByteLength)),
                                     static_cast<char>(message.size() >> 8),
                                     static_cast<char>(message.size())};
    std::string frame(header.data(), message.size() < kTwoByteLength ? 2 : header.size());
    frame.append(reinterpret_cast<const char*>(message.data()), message.size());
    is_urgent ? link_->write_urgent(frame) : link_->write(frame);
  }

  void close() override {
    if (websocket_ && std::exchange(open_, false)) {
      seconds_left_ = kClosingSeconds;
      websocket_->async_close(beast::websocket::close_code::normal,
                              [self = shared_from_this()](HttpLink::Error) {});
    }
  }

  void abort() override { link_->close(); }

  void tick() override {
    if (--seconds_left_ < 0) {
      abort();
    }
    if (streaming_seconds_left_ > 0) link_->set_streaming(--streaming_seconds_left_ > 0);
    if (std::exchange(allowance_, kMessagesPerSecond) == 0) {
      read_message();
    }
  }

 private:
  void read_request() {
    seconds_left_ = kRequestSeconds;
    parser_.emplace();
    parser_->header_limit(kMaxHeaderBytes);
    parser_->body_limit(kMaxBodyBytes);
    // Beast 1.81 counts only what it has not parsed yet, so headers that come in pieces could pass its limit.
    link_->allow_reading(kMaxHeaderBytes);
    http::async_read_header(*link_, buffer_, *parser_,
                            [self = shared_from_this()](HttpLink::Error error, std::size_t) {
                              error ? self->refuse(error) : self->read_body();
                            });
  }

  void read_body() {
    link_->allow_reading(SIZE_MAX);
    const Request& head = parser_->get();
    if (!parser_->is_done() && head.version() >= 11 &&
        beast::iequals(head[http::field::expect], "100-continue")) {
      link_->write("HTTP/1.1 100 Continue\r\n\r\n");
    }
    http::async_read(*link_, buffer_, *parser_,
                     [self = shared_from_this(), parser = &*parser_](HttpLink::Error error, std::size_t) {
                       error ? self->refuse(error) : self->on_request(parser->get());
                     });
  }

  void refuse(HttpLink::Error error) {
    if (error == http::error::header_limit || error == boost::asio::error::message_size) {
      respond({.status = 431, .body = "the headers are over 16 KiB; if you followed a link, copy it again\n"},
              false, true);
    } else if (error == http::error::body_limit) {
      respond({.status = 413, .body = "the body is over 16 KiB\n"}, false, true);
    } else if (error != http::error::end_of_stream &&
               error.category() == make_error_code(http::error::bad_method).category()) {
      respond({.status = 400, .body = "not an HTTP request\n"}, false, true);
    } else {
      end();
    }
  }

  void on_request(const Request& parsed) {
    const bool upgrades = config_.websockets != nullptr && beast::websocket::is_upgrade(parsed);
    HttpResponse response;
    try {
      HttpRequest request = to_request(parsed);
      request.is_exposed = link_->is_exposed();
      response = upgrades ? config_.websockets->on_upgrade(id_, request) : config_.handler(request);
    } catch (const std::exception&) {
      response = {.status = 500, .body = "internal error\n"};
    }
    if (upgrades && response.status == 200) {
      upgrade(parsed);
    } else {
      respond(response, parsed.keep_alive() && !upgrades, parsed.method() != http::verb::head);
    }
  }

  void respond(const HttpResponse& response, bool keep_alive, bool with_body) {
    seconds_left_ = kResponseSeconds;
    forget_request();
    if (response.later) {
      const auto pause = std::make_shared<boost::asio::steady_timer>(link_->get_executor(), kAskAgainAfter);
      pause->async_wait([self = shared_from_this(), pause, later = response.later, keep_alive,
                         with_body](HttpLink::Error) { self->respond(later(), keep_alive, with_body); });
      return;
    }
    link_->write(serialize_head(response, keep_alive));
    if (with_body && may_have_body(response)) {
      link_->write(response.body);
      link_->write_file(response.file);
    }
    link_->when_drained(
        [self = shared_from_this(), keep_alive] { keep_alive ? self->read_request() : self->end(); });
  }

  void forget_request() {
    parser_.reset();
    buffer_.shrink_to_fit();
    link_->keep_input(buffer_.size());
  }

  void upgrade(const Request& parsed) {
    buffer_.clear();
    link_->become_websocket();
    websocket_.emplace(*link_);
    websocket_->read_message_max(kMaxMessageBytes);
    websocket_->control_callback([this](auto /*kind*/, auto /*payload*/) {
      link_->note_control_frame();
      if (link_->backlog() > kMaxBacklogBytes || ++pings_ > kMessagesPerSecond) {
        abort();
      }
    });
    websocket_->async_accept(parsed, [self = shared_from_this()](HttpLink::Error error) {
      error ? self->end() : self->on_open();
    });
  }

  void on_open() {
    forget_request();
    open_ = true;
    config_.websockets->on_opened(id_);
    read_message();
  }

  void read_message() {
    if (websocket_) {
      websocket_->async_read(buffer_, [self = shared_from_this()](HttpLink::Error error, std::size_t) {
        error ? self->end() : self->on_message();
      });
    }
  }

  void on_message() {
    link_->note_message(buffer_.size());
    pings_ = 0;
    if (open_) {
      seconds_left_ = kSilentSeconds;
      config_.websockets->on_message(
          id_, {static_cast<const std::uint8_t*>(buffer_.data().data()), buffer_.size()});
    }
    buffer_.clear();
    if (--allowance_ > 0) {
      read_message();
    }
  }

  void end() {
    buffer_.clear();
    forget_request();
    open_ = false;
    seconds_left_ = kClosingSeconds;
    if (websocket_) {
      config_.websockets->on_closed(id_);
    }
    link_->when_drained([self = shared_from_this()] {
      self->link_->linger([self] {
        self->link_->close();
        self->on_end_();
      });
    });
  }

  ConnectionId id_;
  std::shared_ptr<HttpLink> link_;
  const HttpServerConfig& config_;
  std::function<void()> on_end_;
  beast::flat_buffer buffer_{kMaxHeaderBytes + kMaxBodyBytes};
  std::optional<http::request_parser<http::string_body>> parser_;
  std::optional<beast::websocket::stream<HttpLink&, false>> websocket_;
  bool open_ = false;
  int seconds_left_ = kRequestSeconds;
  int streaming_seconds_left_ = 0;
  int allowance_ = kMessagesPerSecond;  // at zero, reading waits for the next tick
  int pings_ = 0;                       // since the last message
};

}  // namespace

std::shared_ptr<HttpSession> HttpSession::start(ConnectionId id, std::shared_ptr<HttpLink> link,
                                                const HttpServerConfig& config,
                                                std::function<void()> on_end) {
  auto session = std::make_shared<Session>(id, std::move(link), config, std::move(on_end));
  session->begin();
  return session;
}

}  // namespace holdfast::inline transport
