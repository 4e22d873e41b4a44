#include "transport/http/session.h"

#include <poll.h>
#include <sys/stat.h>

#include <algorithm>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>
#include <boost/beast/websocket/rfc6455.hpp>
#include <sstream>
#include <utility>

#include "transport/http/link.h"
#include "transport/net/host_limits.h"

namespace holdfast::inline transport {
namespace {

namespace beast = boost::beast;
namespace http = beast::http;
using Request = http::request<http::string_body>;

constexpr std::uint32_t kMaxHeaderBytes = 16 << 10;
constexpr std::size_t kMaxBodyBytes = 16 << 10;
constexpr std::size_t kMaxTrustedBodyBytes = 8 << 20;
// A long body that comes at least so fast may take as long as it needs.
constexpr std::size_t kLeastBodyBytesASecond = 1 << 10;
constexpr std::chrono::milliseconds kAskAgainAfter{10};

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
    const auto [place, is_first] = request.headers.emplace(name, field.value());
    if (!is_first && name == "if-none-match") place->second.append(",").append(field.value());
  }
  return request;
}

ino_t identity_of(int socket) {
  struct stat status{};
  return fstat(socket, &status) == 0 ? status.st_ino : 0;
}

// It asks the kernel, which knows even while this process stands still. The descriptor may be another's by
// then.
std::function<bool()> hang_up_test(int socket) {
  return [socket, identity = identity_of(socket)] {
    pollfd hang_up{.fd = socket, .events = POLLRDHUP};
    return poll(&hang_up, 1, 0) > 0 || identity_of(socket) != identity;
  };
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
    message.content_length(response.body.size() + response.file.size() + response.rest_size);
  }
  std::ostringstream text;
  text << message.base();
  return std::move(text).str();
}

class Session final : public RequestSession, public std::enable_shared_from_this<Session> {
 public:
  Session(ConnectionId id, std::shared_ptr<HttpLink> link, HttpCommons& commons, std::function<void()> on_end)
      : id_(id), link_(std::move(link)), commons_(commons), on_end_(std::move(on_end)) {}

  void begin() {
    link_->handshake(commons_.config.also_plain, [self = shared_from_this()](HttpLink::Error error) {
      error ? self->end() : self->read_request();
    });
  }

  void abort() override { link_->close(); }

  void tick() override {
    if (is_answering()) {
      // While the kernel holds nothing, the answer waits for the limit on downloads, and not for its client.
      const auto [acknowledged, awaits_peer] = link_->delivery();
      const bool has_moved = std::exchange(acknowledged_, acknowledged) != acknowledged;
      stalled_seconds_ = has_moved || !awaits_peer ? 0 : stalled_seconds_ + 1;
      if (stalled_seconds_ >= commons_.config.stalled_seconds) abort();
      return;
    }
    if (parser_ && may_be_long_ &&
        parser_->get().body().size() >= body_bytes_ + kLeastBodyBytesASecond * kRequestSeconds) {
      body_bytes_ = parser_->get().body().size();
      seconds_left_ = kRequestSeconds;
    }
    if (--seconds_left_ < 0) abort();
  }

  std::optional<int> stalled_seconds() override {
    return is_answering() ? std::optional(stalled_seconds_) : std::nullopt;
  }

  [[nodiscard]] Address host() const override { return host_; }

 private:
  // An answer is not over when the kernel has taken it, since a slow reader may need minutes for that much.
  bool is_answering() {
    if (is_answering_ && !link_->is_writing() && !link_->delivery().awaits_peer) {
      is_answering_ = false;
      stalled_seconds_ = 0;
    }
    return is_answering_;
  }

  void read_request() {
    seconds_left_ = kRequestSeconds;
    body_bytes_ = 0;
    parser_.emplace();
    parser_->header_limit(kMaxHeaderBytes);
    may_be_long_ = commons_.config.may_send_much != nullptr;
    parser_->body_limit(may_be_long_ ? kMaxTrustedBodyBytes : kMaxBodyBytes);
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
    if (may_be_long_ && !commons_.config.may_send_much(to_request(head))) {
      may_be_long_ = false;
      parser_->body_limit(kMaxBodyBytes);
      if (parser_->content_length().value_or(0) > kMaxBodyBytes) return refuse(http::error::body_limit);
    }
    if (may_be_long_) link_->set_trusted(true);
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
      respond(
          {.status = 413, .body = may_be_long_ ? "the body is over 8 MiB\n" : "the body is over 16 KiB\n"},
          false, true);
    } else if (error != http::error::end_of_stream &&
               error.category() == make_error_code(http::error::bad_method).category()) {
      respond({.status = 400, .body = "not an HTTP request\n"}, false, true);
    } else {
      end();
    }
  }

  void on_request(const Request& parsed) {
    const bool upgrades = commons_.config.websockets != nullptr && beast::websocket::is_upgrade(parsed);
    if (upgrades && commons_.websockets >= most_websockets(commons_.config.max_connections)) {
      note_reached(HostLimit::kConnections);
      return respond({.status = 503, .body = "this server has no room for another WebSocket\n"}, false, true);
    }
    const HttpResponse response = ask_owner([&] {
      HttpRequest request = to_request(parsed);
      request.is_exposed = link_->is_exposed();
      request.peer = link_->peer();
      if (upgrades) return commons_.config.websockets->on_upgrade(id_, request);
      request.is_abandoned = hang_up_test(link_->descriptor());
      return commons_.config.handler(request);
    });
    if (upgrades && response.status == 200) {
      upgrade();
    } else {
      respond(response, parsed.keep_alive() && !upgrades, parsed.method() != http::verb::head);
    }
  }

  void respond(const HttpResponse& response, bool keep_alive, bool with_body) {
    seconds_left_ = kRequestSeconds;
    forget_request();
    if (response.later) {
      const auto pause = std::make_shared<boost::asio::steady_timer>(link_->get_executor(), kAskAgainAfter);
      pause->async_wait(
          [self = shared_from_this(), pause, later = response.later, keep_alive, with_body](HttpLink::Error) {
            self->respond(self->ask_owner(later), keep_alive, with_body);
          });
      return;
    }
    is_answering_ = true;
    link_->write(serialize_head(response, keep_alive));
    if (with_body && may_have_body(response)) {
      link_->write(response.body);
      link_->write_file(response.file);
      return send_rest(response.rest_size, response.read_rest, keep_alive);
    }
    send_rest(0, nullptr, keep_alive);
  }

  void send_rest(std::size_t size, const std::function<std::string_view()>& read, bool keep_alive) {
    link_->when_drained([self = shared_from_this(), size, read, keep_alive] {
      if (size == 0 || !self->link_->is_open())
        return keep_alive && size == 0 ? self->read_request() : self->end();
      self->link_->write_piece(size, [=] {
        const std::string_view piece = read().substr(0, size);
        piece.empty() ? self->end() : self->send_rest(size - piece.size(), read, keep_alive);
        return piece;
      });
    });
  }

  HttpResponse ask_owner(const std::function<HttpResponse()>& answer) try {
    const std::lock_guard lock(commons_.owners_turn);
    return answer();
  } catch (const std::exception&) {
    return {.status = 500, .body = "internal error\n"};
  }

  void forget_request() {
    parser_.reset();
    buffer_.shrink_to_fit();
    link_->set_trusted(false);
    link_->keep_input(buffer_.size());
  }

  // What the client sent beyond its request is lost, since it had to wait for the answer.
  void upgrade() {
    link_->when_drained([self = shared_from_this()] {
      self->commons_.hand_over({self->id_, self->link_->take_socket(), self->parser_->release()});
      self->on_end_();
    });
  }

  void end() {
    buffer_.clear();
    forget_request();
    seconds_left_ = kClosingSeconds;
    link_->finish([self = shared_from_this()] { self->on_end_(); });
  }

  ConnectionId id_;
  std::shared_ptr<HttpLink> link_;
  Address host_{.ip = link_->peer().ip};
  HttpCommons& commons_;
  bool may_be_long_ = false;  // the body of the request that is being read
  std::function<void()> on_end_;
  beast::flat_buffer buffer_{kMaxHeaderBytes + kMaxBodyBytes};
  std::optional<http::request_parser<http::string_body>> parser_;
  int seconds_left_ = kRequestSeconds;
  std::size_t body_bytes_ = 0;  // when that was last renewed
  bool is_answering_ = false;
  std::uint64_t acknowledged_ = 0;
  int stalled_seconds_ = 0;
};

}  // namespace

std::shared_ptr<RequestSession> RequestSession::start(ConnectionId id, std::shared_ptr<HttpLink> link,
                                                      HttpCommons& commons, std::function<void()> on_end) {
  auto session = std::make_shared<Session>(id, std::move(link), commons, std::move(on_end));
  session->begin();
  return session;
}

}  // namespace holdfast::inline transport
