#include "transport/http/link.h"

#include <array>
#include <boost/asio/write.hpp>
#include <utility>

namespace holdfast::inline transport {

namespace asio = boost::asio;

// About one burst of pieces.
constexpr std::size_t kBatchBytes = 10 << 10;

HttpLink::HttpLink(Socket socket, asio::ssl::context* tls) : socket_(std::move(socket)) {
  if (tls != nullptr) {
    tls_.emplace(socket_, *tls);
  }
}

void HttpLink::handshake(std::function<void(Error)> done) {
  if (tls_) {
    tls_->async_handshake(asio::ssl::stream_base::server, std::move(done));
  } else {
    done({});
  }
}

void HttpLink::write(std::string_view bytes) {
  if (outbox_.empty() || outbox_.back().size() + bytes.size() > kBatchBytes) outbox_.emplace_back();
  outbox_.back().append(bytes);
  outbox_bytes_ += bytes.size();
  wake_writer();
}

void HttpLink::write_urgent(std::string_view bytes) {
  urgent_.append(bytes);
  wake_writer();
}

void HttpLink::when_drained(std::function<void()> then) {
  on_drained_ = std::move(then);
  wake_writer();
}

void HttpLink::linger(std::function<void()> then) {
  Error ignored;
  socket_.shutdown(Socket::shutdown_send, ignored);
  drop_input(std::move(then));
}

void HttpLink::drop_input(std::function<void()> then) {
  thread_local std::array<char, 16 << 10> dropped;
  socket_.async_read_some(asio::buffer(dropped),
                          [self = shared_from_this(), then = std::move(then)](Error error, std::size_t) {
                            error ? then() : self->drop_input(then);
                          });
}

void HttpLink::close() {
  Error ignored;
  socket_.close(ignored);
}

void HttpLink::read(asio::mutable_buffer into, Completion done) {
  // Whoever reads keeps the link alive.
  auto count = [this, done = std::move(done)](Error error, std::size_t bytes) {
    readable_bytes_ -= bytes;
    done(error, bytes);
  };
  if (readable_bytes_ == 0) {
    complete(asio::error::message_size, 0, std::move(count));
  } else if (tls_) {
    tls_->async_read_some(asio::buffer(into, readable_bytes_), std::move(count));
  } else {
    socket_.async_read_some(asio::buffer(into, readable_bytes_), std::move(count));
  }
}

void HttpLink::complete(Error error, std::size_t bytes, Completion done) {
  asio::post(get_executor(), [error, bytes, done = std::move(done)] { done(error, bytes); });
}

void HttpLink::wake_writer() {
  if (!std::exchange(writer_awake_, true)) {
    asio::post(get_executor(), [self = shared_from_this()] { self->write_outbox(); });
  }
}

void HttpLink::write_outbox() {
  writing_.clear();
  if (backlog() == 0 || !socket_.is_open()) {
    outbox_.clear();
    outbox_bytes_ = 0;
    urgent_.clear();
    writer_awake_ = false;
    if (on_drained_) {
      // An idle connection does not keep room for its largest answer.
      urgent_.shrink_to_fit();
      writing_.shrink_to_fit();
      std::exchange(on_drained_, nullptr)();
    }
    return;
  }
  writing_.swap(urgent_);
  if (!outbox_.empty()) {
    writing_.append(outbox_.front());
    outbox_bytes_ -= outbox_.front().size();
    outbox_.pop_front();
  }
  Completion next = [self = shared_from_this()](Error error, std::size_t /*bytes*/) {
    if (error) {
      self->close();
    }
    self->write_outbox();
  };
  if (tls_) {
    asio::async_write(*tls_, asio::buffer(writing_), std::move(next));
  } else {
    asio::async_write(socket_, asio::buffer(writing_), std::move(next));
  }
}

}  // namespace holdfast::inline transport
