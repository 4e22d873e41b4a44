#include "transport/http/websocket_session.h"

#include <algorithm>
#include <array>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/role.hpp>
#include <boost/beast/websocket/stream.hpp>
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

constexpr int kSilentSeconds = 30;
constexpr int kStreamingSeconds = 2;
// Past this, a message would arrive too late to help, and the relay's own repair does better.
constexpr std::size_t kMaxQueuedBytes = 64 << 10;
constexpr std::size_t kMaxUrgentBytes = 4 << 10;
// Only answers to a flood of pings can pass this.
constexpr std::size_t kMaxBacklogBytes = 2 * kMaxQueuedBytes;
constexpr int kMostPingsInARow = 1000;

class Session final : public WebSocketSession, public std::enable_shared_from_this<Session> {
 public:
  Session(ConnectionId id, std::shared_ptr<HttpLink> link, HttpCommons& commons, std::function<void()> on_end)
      : id_(id), link_(std::move(link)), commons_(commons), on_end_(std::move(on_end)), websocket_(*link_) {}

  void begin(const decltype(Upgrade::request)& parsed) {
    websocket_.read_message_max(kMaxMessageBytes);
    websocket_.control_callback([this](auto /*kind*/, auto /*payload*/) {
      link_->note_control_frame();
      if (link_->backlog() > kMaxBacklogBytes || ++pings_ > kMostPingsInARow) {
        abort();
      }
    });
    websocket_.async_accept(parsed, [self = shared_from_this()](HttpLink::Error error) {
      error ? self->end() : self->on_open();
    });
  }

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
    if (std::exchange(open_, false)) {
      seconds_left_ = kClosingSeconds;
      websocket_.async_close(beast::websocket::close_code::normal,
                             [self = shared_from_this()](HttpLink::Error) {});
    }
  }

  void abort() override { link_->close(); }

  void tick() override {
    if (--seconds_left_ < 0) {
      abort();
    }
    if (streaming_seconds_left_ > 0) link_->set_streaming(--streaming_seconds_left_ > 0);
    if (std::exchange(allowance_, commons_.config.messages_per_second) == 0) {
      read_message();
    }
  }

 private:
  void on_open() {
    open_ = true;
    tell(&WebSocketListener::on_opened);
    read_message();
  }

  void tell(void (WebSocketListener::*event)(ConnectionId)) {
    const std::lock_guard lock(commons_.owners_turn);
    (commons_.config.websockets->*event)(id_);
  }

  void read_message() {
    websocket_.async_read(buffer_, [self = shared_from_this()](HttpLink::Error error, std::size_t) {
      error ? self->end() : self->on_message();
    });
  }

  void on_message() {
    link_->note_message(buffer_.size());
    pings_ = 0;
    if (open_) {
      seconds_left_ = kSilentSeconds;
      commons_.config.websockets->on_message(
          id_, {static_cast<const std::uint8_t*>(buffer_.data().data()), buffer_.size()});
    }
    buffer_.clear();
    if (--allowance_ > 0) {
      read_message();
    }
  }

  void end() {
    open_ = false;
    seconds_left_ = kClosingSeconds;
    tell(&WebSocketListener::on_closed);
    link_->finish([self = shared_from_this()] { self->on_end_(); });
  }

  ConnectionId id_;
  std::shared_ptr<HttpLink> link_;
  HttpCommons& commons_;
  std::function<void()> on_end_;
  beast::websocket::stream<HttpLink&, false> websocket_;
  beast::flat_buffer buffer_;
  bool open_ = false;
  int seconds_left_ = kRequestSeconds;
  int streaming_seconds_left_ = 0;
  int allowance_ = commons_.config.messages_per_second;  // at zero, reading waits for the next tick
  int pings_ = 0;                                        // since the last message
};

}  // namespace

std::shared_ptr<WebSocketSession> WebSocketSession::start(Upgrade upgrade, ThreadShare& share,
                                                          HttpCommons& commons,
                                                          std::function<void()> on_end) {
  auto session = std::make_shared<Session>(
      upgrade.id, std::make_shared<HttpLink>(std::move(upgrade.socket), share), commons, std::move(on_end));
  session->begin(upgrade.request);
  return session;
}

}  // namespace holdfast::inline transport
