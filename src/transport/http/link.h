#pragma once

#include <boost/asio/buffer.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/beast/core/buffers_range.hpp>
#include <boost/beast/core/buffers_to_string.hpp>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "transport/http/downloads.h"
#include "transport/http/input_budget.h"
#include "transport/http/thread_share.h"
#include "transport/http/tls_socket.h"

namespace holdfast::inline transport {

// A TCP connection, plain or TLS, as one stream type for Beast. A write is taken whole and at once into an
// outbox, so that many small messages share one system call and one TLS record. Its owner bounds backlog().
// A WebSocket's reads and writes wait for their turns for as long as it has caused much more reading than its
// messages explain, or is not streamed to.
class HttpLink : public std::enable_shared_from_this<HttpLink> {
 public:
  using executor_type = boost::asio::io_context::executor_type;  // NOLINT(readability-identifier-naming)
  using Socket = TlsSocket::Plain;
  using Error = boost::system::error_code;

  // For requests.
  HttpLink(TlsSocket socket, InputBudgets& input, Downloads& downloads);
  // For a WebSocket. A viewer is never given up to make room, so it is in no budget.
  HttpLink(TlsSocket socket, ThreadShare& share);

  void handshake(bool may_be_plain, std::function<void(Error)> done);
  [[nodiscard]] Address peer() const { return socket_.peer(); }
  int descriptor() { return socket_.plain().native_handle(); }
  [[nodiscard]] bool is_exposed() const { return socket_.is_exposed(); }
  // Gives up the connection, once it has drained and nothing is being read.
  TlsSocket take_socket() { return std::move(socket_); }
  void set_streaming(bool is_streaming) { is_streaming_ = is_streaming; }
  // What the WebSocket's bytes turned out to be.
  void note_message(std::size_t bytes);
  void note_control_frame();
  void write(std::string_view bytes);
  // Sends bytes that outlive the link, with no copy, after the outbox. Write no more until it has drained.
  void write_file(std::string_view bytes);
  // Sends the next of a file's `size` bytes, once it has drained. They are read only in their turn, and
  // copied only if they must wait, since those of thousands of downloads would leave the CPU's cache.
  void write_piece(std::size_t size, std::function<std::string_view()> read);
  // Goes ahead of all in the outbox but other urgent bytes. Each earlier write must have ended a message.
  void write_urgent(std::string_view bytes);
  [[nodiscard]] std::size_t backlog() const { return outbox_bytes_ + urgent_.size() + writing_.size(); }
  [[nodiscard]] std::size_t urgent_backlog() const { return urgent_.size(); }
  [[nodiscard]] bool is_open() { return socket_.plain().is_open(); }
  [[nodiscard]] bool is_writing() const { return writer_awake_; }
  struct Delivery {
    std::uint64_t acknowledged = 0;  // bytes so far
    bool awaits_peer = false;        // the kernel holds more
  };
  [[nodiscard]] Delivery delivery();
  // Calls `then` once the outbox is empty or the link has failed. Replaces an earlier call.
  void when_drained(std::function<void()> then);
  // Reads fail with message_size once they have taken this many more bytes.
  void allow_reading(std::size_t bytes) { readable_bytes_ = bytes; }
  // Whether what it reads from now on is a body whose sender has shown a credential.
  void set_trusted(bool is_trusted) {
    claims_->input.move_to(is_trusted ? claims_->all.trusted_bodies : claims_->all.requests);
  }
  // Its owner has dealt with all that it read, but for this much.
  void keep_input(std::size_t bytes);
  // Drains, stops sending, drops what comes until the peer closes or close() is called, and closes. Closing
  // on unread bytes would reset the connection, and cost the peer our last answer.
  void finish(std::function<void()> then);
  void close();

  executor_type get_executor() { return socket_.plain().get_executor(); }

  template <typename Buffers, typename Handler>
  void async_read_some(const Buffers& buffers, Handler handler) {
    boost::asio::mutable_buffer first;
    for (const boost::asio::mutable_buffer buffer : boost::beast::buffers_range_ref(buffers)) {
      first = first.size() == 0 ? buffer : first;
    }
    read(first, copyable(std::move(handler)));
  }

  template <typename Buffers, typename Handler>
  void async_write_some(const Buffers& buffers, Handler handler) {
    write(boost::beast::buffers_to_string(buffers));
    complete({}, boost::asio::buffer_size(buffers), copyable(std::move(handler)));
  }

 private:
  using Completion = std::function<void(Error, std::size_t)>;
  using Lane = ThreadShare::Lane;
  using Attempt = std::function<TlsSocket::Outcome()>;

  struct Claims {
    Claims(InputBudgets& budgets, const std::function<void()>& give_up)
        : all(budgets),
          input(budgets.requests, give_up),
          hello(budgets.hellos, give_up),
          tls(budgets.tls, give_up) {}

    InputBudgets& all;
    InputBudget::Claim input;
    InputBudget::Claim hello;
    InputBudget::Claim tls;
  };

  template <typename Handler>
  static Completion copyable(Handler handler) {
    return [shared = std::make_shared<Handler>(std::move(handler))](Error error, std::size_t bytes) {
      (*shared)(error, bytes);
    };
  }

  void read(boost::asio::mutable_buffer into, Completion done);
  // Claims what TLS holds now, which may close this link or another.
  void claim_tls();
  [[nodiscard]] bool is_plain_websocket() const;
  // Puts the running handler down to this link, if that is a plain WebSocket.
  void note_work();
  void complete(Error error, std::size_t bytes, Completion done);
  // Tries `attempt` in its turns, until it has no more to wait for.
  void persist(Attempt attempt, Completion done);
  void in_turn(std::function<void()> step);
  void drop_input(std::function<void()> then);
  void wake_writer();
  void write_outbox();
  void send(std::string_view bytes);

  TlsSocket socket_;
  std::optional<Claims> claims_;  // for requests, as is the next
  Downloads* downloads_ = nullptr;
  ThreadShare* share_ = nullptr;  // for a WebSocket
  bool is_websocket_ = false;     // until it stops sending
  bool is_streaming_ = false;
  std::size_t unexplained_ = 0;     // a WebSocket's work that no message accounts for, in bytes
  std::deque<std::string> outbox_;  // in batches of whole writes, between which urgent bytes may go
  std::size_t outbox_bytes_ = 0;
  std::string urgent_;
  std::string writing_;
  std::string_view file_;  // what is left of it
  std::size_t readable_bytes_ = SIZE_MAX;
  bool writer_awake_ = false;
  std::function<void()> on_drained_;
};

}  // namespace holdfast::inline transport
