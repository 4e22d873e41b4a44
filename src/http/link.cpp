#include "http/link.h"

#include <boost/asio/write.hpp>
#include <utility>

namespace holdfast {

namespace asio = boost::asio;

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
  outbox_.append(bytes);
  wake_writer();
}

void HttpLink::when_drained(std::function<void()> then) {
  on_drained_ = std::move(then);
  wake_writer();
}

void HttpLink::close() {
  Error ignored;
  socket_.close(ignored);
}

void HttpLink::read(asio::mutable_buffer into, Completion done) {
  if (tls_) {
    tls_->async_read_some(into, std::move(done));
  } else {
    socket_.async_read_some(into, std::move(done));
  }
}

void HttpLink::complete(std::size_t bytes, Completion done) {
  asio::post(get_executor(), [bytes, done = std::move(done)] { done({}, bytes); });
}

void HttpLink::wake_writer() {
  if (!std::exchange(writer_awake_, true)) {
    asio::post(get_executor(), [self = shared_from_this()] { self->write_outbox(); });
  }
}

void HttpLink::write_outbox() {
  writing_.clear();
  if (outbox_.empty() || !socket_.is_open()) {
    outbox_.clear();
    writer_awake_ = false;
    if (on_drained_) {
      std::exchange(on_drained_, nullptr)();
    }
    return;
  }
  writing_.swap(outbox_);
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

}  // namespace holdfast
