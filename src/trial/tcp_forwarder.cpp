#include "trial/tcp_forwarder.h"

#include <array>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/write.hpp>
#include <thread>

#include "net/addresses.h"

namespace holdfast {
namespace {

namespace asio = boost::asio;
using Tcp = asio::ip::tcp;
using Error = boost::system::error_code;

Tcp::endpoint endpoint(const Address& address) {
  return {asio::ip::make_address(format_ip(address)), address.port};
}

// Two connections, which close when neither way has more to carry.
struct Splice {
  std::array<Tcp::socket, 2> sockets;
  std::array<std::array<char, 16384>, 2> buffers{};
};

void pump(const std::shared_ptr<Splice>& splice, std::size_t from) {
  const auto written = [splice, from](Error error, std::size_t /*size*/) {
    if (!error) pump(splice, from);
  };
  splice->sockets[from].async_read_some(
      asio::buffer(splice->buffers[from]), [splice, from, written](Error error, std::size_t size) {
        Tcp::socket& other = splice->sockets[1 - from];
        if (error) {
          std::ignore = other.shutdown(Tcp::socket::shutdown_send, error);
        } else {
          asio::async_write(other, asio::buffer(splice->buffers[from], size), written);
        }
      });
}

}  // namespace

class TcpForwarder::State {
 public:
  State(const Address& listen, const Address& target)
      : target_(endpoint(target)), acceptor_(io_, endpoint(listen)) {
    accept();
    thread_ = std::jthread([this] { io_.run(); });
  }
  ~State() { io_.stop(); }

 private:
  void accept() {
    acceptor_.async_accept([this](Error error, Tcp::socket client) {
      if (!error) join(std::make_shared<Splice>(Splice{{std::move(client), Tcp::socket(io_)}}));
      accept();
    });
  }

  void join(const std::shared_ptr<Splice>& splice) {
    splice->sockets[1].async_connect(target_, [splice](Error error) {
      for (std::size_t side = 0; side < 2 && !error; ++side) {
        std::ignore = splice->sockets[side].set_option(Tcp::no_delay(true), error);
        pump(splice, side);
      }
    });
  }

  asio::io_context io_{1};
  Tcp::endpoint target_;
  Tcp::acceptor acceptor_;
  std::jthread thread_;
};

TcpForwarder::TcpForwarder(const Address& listen, const Address& target) try
    : state_(std::make_unique<State>(listen, target)) {
} catch (const boost::system::system_error& error) {
  throw std::system_error(error.code(), "cannot listen on TCP " + format_address(listen));
}

TcpForwarder::~TcpForwarder() = default;

}  // namespace holdfast
