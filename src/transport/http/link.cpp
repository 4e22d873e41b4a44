#include "transport/http/link.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>
#include <utility>

namespace holdfast::inline transport {

namespace asio = boost::asio;

constexpr std::size_t kBatchBytes = TlsSocket::kRecordBytes;

// A WebSocket's work is counted in bytes read. These are added for a try at reading, and a ping or a pong.
constexpr std::size_t kReadWork = 32;
constexpr std::size_t kControlFrameWork = 128;
constexpr std::size_t kDecryptedBytesPerWork = 16;
// A message takes two tries at reading for each piece, and a proxy may cut it into several.
constexpr std::size_t kMessageWork = 16 * kReadWork;
// Beast reads 1,536 bytes ahead, a message may be unfinished, and TLS decrypts up to 16 KiB at once.
constexpr std::size_t kMaxUnexplained = 5 << 10;

HttpLink::HttpLink(TlsSocket socket, InputBudgets& input, Downloads& downloads)
    : socket_(std::move(socket)),
      claims_(std::in_place, input, [this] { close(); }),
      downloads_(&downloads) {}

HttpLink::HttpLink(TlsSocket socket, ThreadShare& share)
    : socket_(std::move(socket)), share_(&share), is_websocket_(true) {}

void HttpLink::handshake(bool may_be_plain, std::function<void(Error)> done) {
  // A connection that says nothing costs no TLS state.
  socket_.plain().async_wait(Socket::wait_read,
                             [self = shared_from_this(), may_be_plain, done = std::move(done)](Error) {
                               if (may_be_plain) self->socket_.follow_peer();
                               self->persist(
                                   [self] {
                                     const TlsSocket::Outcome outcome = self->socket_.handshake();
                                     self->claim_tls();
                                     return outcome;
                                   },
                                   [done](Error error, std::size_t /*bytes*/) { done(error); });
                             });
}

void HttpLink::claim_tls() {
  if (!claims_) return;
  const bool is_hello = socket_.awaits_hello();
  (is_hello ? claims_->tls : claims_->hello).release();
  (is_hello ? claims_->hello : claims_->tls).set(socket_.held_bytes());
}

void HttpLink::note_message(std::size_t bytes) {
  unexplained_ -= std::min(unexplained_, kMessageWork + bytes + bytes / kDecryptedBytesPerWork);
  // Beast hands over what it has read ahead with no call to the link.
  note_work();
}

void HttpLink::note_control_frame() {
  unexplained_ += kControlFrameWork;
}

bool HttpLink::is_plain_websocket() const {
  return is_websocket_ && unexplained_ <= kMaxUnexplained;
}

void HttpLink::note_work() {
  if (is_plain_websocket()) is_streaming_ ? share_->note_websocket_work() : share_->note_work(Lane::kWaiters);
}

void HttpLink::write_file(std::string_view bytes) {
  file_ = bytes;
  wake_writer();
}

void HttpLink::write_piece(std::size_t size, std::function<std::string_view()> read) {
  writer_awake_ = true;
  const auto step = [self = shared_from_this(), read = std::move(read)] {
    const std::string_view piece = read();
    const TlsSocket::Outcome outcome = piece.empty() ? TlsSocket::Outcome{} : self->socket_.write(piece);
    if (outcome.error) self->close();
    if (outcome.error || outcome.bytes == piece.size()) return self->write_outbox();
    self->writing_ = piece.substr(outcome.bytes);
    self->send(self->writing_);
  };
  downloads_->in_turn(std::min(size, downloads_->step_bytes()), step);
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

HttpLink::Delivery HttpLink::delivery() {
  int held = 0;
  if (ioctl(descriptor(), SIOCOUTQ, &held) != 0) return {};
  return {socket_.sent_bytes() - held, held > 0};
}

void HttpLink::when_drained(std::function<void()> then) {
  on_drained_ = std::move(then);
  wake_writer();
}

void HttpLink::keep_input(std::size_t bytes) {
  claims_->input.release();
  claims_->input.add(bytes);
}

void HttpLink::finish(std::function<void()> then) {
  when_drained([this, then = std::move(then)] {
    is_websocket_ = false;
    socket_.stop_sending();
    claim_tls();
    drop_input([this, then] {
      close();
      then();
    });
  });
}

void HttpLink::drop_input(std::function<void()> then) {
  thread_local std::array<char, 64 << 10> dropped;
  persist([this] { return socket_.read(dropped); },
          [this, then = std::move(then)](Error error, std::size_t /*bytes*/) {
            error ? then() : drop_input(then);
          });
}

void HttpLink::close() {
  socket_.close();
  claim_tls();
}

void HttpLink::read(asio::mutable_buffer into, Completion done) {
  if (readable_bytes_ == 0) return complete(asio::error::message_size, 0, std::move(done));
  const std::span room(static_cast<char*>(into.data()), std::min(into.size(), readable_bytes_));
  const auto attempt = [this, room] {
    const std::size_t before = socket_.received_bytes();
    const TlsSocket::Outcome outcome = socket_.read(room);
    readable_bytes_ -= outcome.bytes;
    if (is_websocket_) {
      unexplained_ +=
          kReadWork + outcome.bytes + (socket_.received_bytes() - before) / kDecryptedBytesPerWork;
    } else if (claims_) {
      claims_->input.add(outcome.bytes);
      claim_tls();
    }
    return outcome;
  };
  persist(attempt, std::move(done));
}

void HttpLink::complete(Error error, std::size_t bytes, Completion done) {
  in_turn([error, bytes, done = std::move(done)] { done(error, bytes); });
}

void HttpLink::persist(Attempt attempt, Completion done) {
  in_turn([self = shared_from_this(), attempt = std::move(attempt), done = std::move(done)]() mutable {
    const TlsSocket::Outcome outcome = attempt();
    if (!outcome.awaits) return done(outcome.error, outcome.bytes);
    self->socket_.plain().async_wait(
        *outcome.awaits, [self, attempt = std::move(attempt), done = std::move(done)](Error) mutable {
          self->note_work();
          self->persist(std::move(attempt), std::move(done));
        });
  });
}

void HttpLink::in_turn(std::function<void()> step) {
  if (share_ == nullptr) return asio::post(get_executor(), std::move(step));
  if (!is_plain_websocket()) return share_->in_turn(Lane::kRest, std::move(step));
  if (!is_streaming_) return share_->in_turn(Lane::kWaiters, std::move(step));
  asio::post(get_executor(), [share = share_, step = std::move(step)] {
    share->note_websocket_work();
    step();
  });
}

void HttpLink::wake_writer() {
  if (!std::exchange(writer_awake_, true)) {
    in_turn([self = shared_from_this()] { self->write_outbox(); });
  }
}

void HttpLink::write_outbox() {
  writing_.clear();
  if (backlog() + file_.size() == 0 || !socket_.plain().is_open()) {
    file_ = {};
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
  if (backlog() == 0) {
    // It held the file's start, and a client that does not read would keep that room.
    writing_.shrink_to_fit();
    const std::string_view part = file_.substr(0, downloads_->step_bytes());
    file_.remove_prefix(part.size());
    return downloads_->in_turn(part.size(), [self = shared_from_this(), part] { self->send(part); });
  }
  writing_.swap(urgent_);
  if (!outbox_.empty()) {
    writing_.append(outbox_.front());
    outbox_bytes_ -= outbox_.front().size();
    outbox_.pop_front();
  }
  if (backlog() > 0 || file_.empty() || writing_.size() >= kBatchBytes) return send(writing_);
  // A write costs more than its bytes, so a file's start goes with its head.
  const std::string_view part = file_.substr(0, kBatchBytes - writing_.size());
  file_.remove_prefix(part.size());
  writing_.append(part);
  downloads_->in_turn(part.size(), [self = shared_from_this()] { self->send(self->writing_); });
}

void HttpLink::send(std::string_view bytes) {
  persist([this, bytes] { return socket_.write(bytes); },
          [this, bytes](Error error, std::size_t sent) {
            if (error) close();
            error || sent == bytes.size() ? write_outbox() : send(bytes.substr(sent));
          });
}

}  // namespace holdfast::inline transport
