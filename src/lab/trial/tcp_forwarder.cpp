#include "lab/trial/tcp_forwarder.h"

#include <array>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <thread>

#include "lab/world/tcp_model.h"
#include "transport/net/addresses.h"

namespace holdfast::inline lab {
namespace {

namespace asio = boost::asio;
using Tcp = asio::ip::tcp;
using Error = boost::system::error_code;

Tcp::endpoint endpoint(const Address& address) {
  return {asio::ip::make_address(format_ip(address)), address.port};
}

constexpr std::size_t kSegmentBytes = 1180;
// Past these a socket is left unread, so that its sender finds the connection behind.
constexpr std::size_t kMaxUnsentBytes = std::size_t{16} << 10;
constexpr std::size_t kMaxUnwrittenBytes = std::size_t{256} << 10;
constexpr int kSocketBufferBytes = 32 << 10;

// Two connections with the model of TCP between them. There the first message each way stands for the
// handshake, and an empty one for the end of the stream. It lives for as long as anything is under way.
class Splice : public std::enable_shared_from_this<Splice> {
 public:
  Splice(Tcp::socket client, Tcp::socket server, LoneLink& lone)
      : lone_(lone),
        tcp_(model_over(lone)),
        timer_(client.get_executor()),
        sides_{{{std::move(client), tcp_.viewer_end()}, {std::move(server), tcp_.relay_end()}}} {}

  void start() {
    for (Side& side : sides_) {
      Error ignored;
      std::ignore = side.socket.set_option(Tcp::no_delay(true), ignored);
      std::ignore = side.socket.set_option(Tcp::socket::receive_buffer_size(kSocketBufferBytes), ignored);
    }
    tcp_.viewer_end().send(Bytes(1));
    move();
  }

 private:
  struct Side {
    Tcp::socket socket;
    TcpEnd& end;
    bool is_greeted = false;
    bool may_read = true;  // no read is under way, and the socket has not ended
    std::array<std::uint8_t, kSegmentBytes> read{};
    Bytes writing;
    Bytes unwritten;
    bool must_end = false;  // once all is written
  };

  static TcpOverLink model_over(LoneLink& lone) {
    const std::scoped_lock lock(lone.mutex);
    return {lone.world, 0, {}, *lone.link, nullptr};
  }

  TrueTime poll() {
    const std::scoped_lock lock(lone_.mutex);
    return tcp_.poll(lone_.clock.now());
  }

  void move() {
    poll();
    for (Side& side : sides_) take_messages(side);
    const TrueTime due = poll();
    for (std::size_t index = 0; index < 2; ++index) {
      write(sides_[index]);
      if (sides_[1 - index].unwritten.size() < kMaxUnwrittenBytes) read(sides_[index]);
    }
    if (due >= kForever) return;
    timer_.expires_after(due - lone_.clock.now());
    timer_.async_wait([self = shared_from_this()](Error cancelled) {
      if (!cancelled) self->move();
    });
  }

  void take_messages(Side& side) {
    while (const std::optional<Bytes> message = side.end.take_message()) {
      if (std::exchange(side.is_greeted, true)) {
        side.unwritten.insert(side.unwritten.end(), message->begin(), message->end());
        side.must_end |= message->empty();
      } else if (&side.end == &tcp_.relay_end()) {
        side.end.send(Bytes(1));
      }
    }
  }

  void read(Side& side) {
    if (!side.is_greeted || side.end.unsent_bytes() >= kMaxUnsentBytes ||
        !std::exchange(side.may_read, false))
      return;
    side.socket.async_read_some(asio::buffer(side.read),
                                [self = shared_from_this(), &side](Error error, std::size_t size) {
                                  side.may_read = !error;
                                  side.end.send(Bytes(side.read.data(), side.read.data() + size));
                                  self->move();
                                });
  }

  void write(Side& side) {
    if (!side.writing.empty()) return;
    side.writing.swap(side.unwritten);
    if (side.writing.empty()) {
      Error ignored;
      if (std::exchange(side.must_end, false))
        std::ignore = side.socket.shutdown(Tcp::socket::shutdown_send, ignored);
      return;
    }
    asio::async_write(side.socket, asio::buffer(side.writing),
                      [self = shared_from_this(), &side](Error error, std::size_t /*size*/) {
                        side.writing.clear();
                        error ? self->reset() : self->move();
                      });
  }

  void reset() {
    Error ignored;
    for (Side& side : sides_) std::ignore = side.socket.close(ignored);
  }

  LoneLink& lone_;
  TcpOverLink tcp_;
  asio::steady_timer timer_;
  std::array<Side, 2> sides_;
};

}  // namespace

class TcpForwarder::State {
 public:
  State(const Address& listen, const Address& target, LoneLink& link)
      : link_(link), target_(endpoint(target)), acceptor_(io_, endpoint(listen)) {
    accept();
    thread_ = std::jthread([this] { io_.run(); });
  }
  ~State() { io_.stop(); }

 private:
  void accept() {
    acceptor_.async_accept([this](Error error, Tcp::socket client) {
      if (!error) join(std::move(client));
      accept();
    });
  }

  void join(Tcp::socket client) {
    const auto server = std::make_shared<Tcp::socket>(io_);
    server->async_connect(target_, [this, server, client = std::move(client)](Error error) mutable {
      if (!error) std::make_shared<Splice>(std::move(client), std::move(*server), link_)->start();
    });
  }

  LoneLink& link_;
  asio::io_context io_{1};
  Tcp::endpoint target_;
  Tcp::acceptor acceptor_;
  std::jthread thread_;
};

TcpForwarder::TcpForwarder(const Address& listen, const Address& target, LoneLink& link) try
    : state_(std::make_unique<State>(listen, target, link)) {
} catch (const boost::system::system_error& error) {
  throw std::system_error(error.code(), "cannot listen on TCP " + format_address(listen));
}

TcpForwarder::~TcpForwarder() = default;

}  // namespace holdfast::inline lab
