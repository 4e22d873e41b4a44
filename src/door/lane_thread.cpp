#include "door/lane_thread.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "net/clock.h"

namespace holdfast {
namespace {

using Kind = Mailbox::Kind;

// Keeps the counters fresh while nothing happens.
constexpr Duration kLongestRest = 10ms;
// The lane starts on these while the relay cuts more.
constexpr std::size_t kLettersPerBatch = 512;
// About 10 ms of work. With less, the relay waits at every frame; with much more, the queue upsets its
// pacing.
constexpr std::size_t kMaxLettersBehind = 8192;

// The head of a request's letter. Its body is the path and then the origin.
struct Request {
  Address from;
  std::uint16_t path_bytes = 0;
};

template <typename Value>
using Raw = std::array<std::uint8_t, sizeof(Value)>;

template <typename Value>
Value unpack(ByteView bytes) {
  Raw<Value> raw{};
  std::ranges::copy(bytes, raw.begin());
  return std::bit_cast<Value>(raw);
}

}  // namespace

LaneThread::LaneThread(EventLoop& door_loop, UdpSocket socket, const Certificate& certificate,
                       SessionListener& listener, const WebTransportLimits& limits, std::uint64_t first_id)
    : listener_(listener),
      first_id_(first_id),
      orders_(loop_, std::bind_front(&LaneThread::on_order, this)),
      news_(door_loop, std::bind_front(&LaneThread::on_news, this)),
      lane_(loop_, std::move(socket), certificate, *this, limits),
      thread_([this] { loop_.run(std::bind_front(&LaneThread::turn, this)); }) {}

LaneThread::~LaneThread() {
  orders_.deliver();
  if (!loop_.post([this] { loop_.stop(); })) loop_.stop();
  thread_.join();
}

void LaneThread::send(ConnectionId connection, ByteView head, ByteView body) {
  orders_.add({Kind::kMessage, own_id(connection), head, body});
  if (orders_.undelivered() >= kLettersPerBatch) flush();
}

// The relay can cut pieces faster than a lane can send them. A queue here would look to it like a slow and
// lossy link, which it would answer with more pieces, so it waits, as it does for a lane on its own thread.
void LaneThread::flush() {
  orders_.deliver();
  orders_.await_reader(kMaxLettersBehind);
}

void LaneThread::close(ConnectionId connection) {
  open_.erase(connection);
  orders_.add({Kind::kClose, own_id(connection)});
}

void LaneThread::set_certificate(const Certificate& certificate) {
  loop_.post([this, certificate] { lane_.server().set_certificate(certificate); });
}

LaneCounters LaneThread::counters() const {
  const std::scoped_lock lock(mutex_);
  return counters_;
}

void LaneThread::on_news(const Mailbox::Letter& letter) {
  const ConnectionId connection{first_id_ + raw(letter.connection)};
  if (letter.kind == Kind::kRequest) {
    on_request(connection, letter);
  } else if (letter.kind == Kind::kMessage && open_.contains(connection)) {
    listener_.on_message(monotonic_now(), connection, letter.head);
  } else if (letter.kind == Kind::kClose && open_.erase(connection) > 0) {
    listener_.on_closed(monotonic_now(), connection);
  }
}

void LaneThread::on_request(ConnectionId connection, const Mailbox::Letter& letter) {
  const auto request = unpack<Request>(letter.head);
  const std::string text(letter.body.begin(), letter.body.end());
  const int status = listener_.authorise(connection, request.from, text.substr(0, request.path_bytes),
                                         text.substr(request.path_bytes));
  orders_.add({Kind::kAnswer, letter.connection, std::bit_cast<Raw<int>>(status)});
  if (status != kStatusOk) return;
  open_.insert(connection);
  listener_.on_opened(monotonic_now(), connection);
}

ConnectionId LaneThread::own_id(ConnectionId connection) const {
  return ConnectionId{raw(connection) - first_id_};
}

Instant LaneThread::turn(Instant now) {
  const Instant due = lane_.flush(now);
  news_.deliver();
  const std::scoped_lock lock(mutex_);
  counters_ = lane_.counters();
  return std::min(due, now + kLongestRest);
}

void LaneThread::on_order(const Mailbox::Letter& letter) {
  if (letter.kind == Kind::kMessage) {
    lane_.send(letter.connection, letter.head, letter.body);
  } else if (letter.kind == Kind::kClose) {
    lane_.server().close(monotonic_now(), letter.connection);
  } else if (!lane_.server().answer(monotonic_now(), letter.connection, unpack<int>(letter.head))) {
    news_.add({Kind::kClose, letter.connection});
  }
}

int LaneThread::authorise(ConnectionId connection, const Address& from, std::string_view path,
                          std::string_view origin) {
  Bytes text(path.begin(), path.end());
  text.insert(text.end(), origin.begin(), origin.end());
  const Request request{.from = from, .path_bytes = static_cast<std::uint16_t>(path.size())};
  news_.add({Kind::kRequest, connection, std::bit_cast<Raw<Request>>(request), text});
  return kStatusLater;
}

// The listener has been told already, with the answer.
void LaneThread::on_opened(Instant /*now*/, ConnectionId /*connection*/) {}

void LaneThread::on_message(Instant /*now*/, ConnectionId connection, ByteView message) {
  news_.add({Kind::kMessage, connection, message});
}

void LaneThread::on_closed(Instant /*now*/, ConnectionId connection) {
  news_.add({Kind::kClose, connection});
}

}  // namespace holdfast
