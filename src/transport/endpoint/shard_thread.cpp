#include "transport/endpoint/shard_thread.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "transport/net/clock.h"

namespace holdfast::inline transport {
namespace {

using Kind = Mailbox::Kind;

// Keeps the counters fresh while nothing happens.
constexpr Duration kLongestRest = 10ms;
// The shard starts on these while the relay cuts more.
constexpr std::size_t kNotificationsPerBatch = 512;
// About 10 ms of work. With less, the relay waits at every frame; with much more, the queue upsets its
// pacing.
constexpr std::size_t kMaxNotificationsBehind = 8192;

// The head of a request's notification. Its body is the path and then the origin.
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

ShardThread::ShardThread(EventLoop& endpoint_loop, UdpSocket socket, const Certificate& certificate,
                         SessionListener& listener, const WebTransportLimits& limits, std::uint64_t first_id)
    : listener_(listener),
      first_id_(first_id),
      orders_(loop_, std::bind_front(&ShardThread::on_order, this)),
      news_(endpoint_loop, std::bind_front(&ShardThread::on_news, this)),
      shard_(loop_, std::move(socket), certificate, *this, limits),
      thread_([this] { loop_.run(std::bind_front(&ShardThread::turn, this)); }) {}

ShardThread::~ShardThread() {
  orders_.deliver();
  if (!loop_.post([this] { loop_.stop(); })) loop_.stop();
  thread_.join();
}

void ShardThread::send(ConnectionId connection, ByteView head, ByteView body) {
  orders_.add({Kind::kMessage, own_id(connection), head, body});
  if (orders_.undelivered() >= kNotificationsPerBatch) flush();
}

// The relay can cut pieces faster than a shard can send them. A queue here would look to it like a slow and
// lossy link, which it would answer with more pieces, so it waits, as it does for a shard on its own thread.
void ShardThread::flush() {
  orders_.deliver();
  orders_.await_reader(kMaxNotificationsBehind);
}

void ShardThread::close(ConnectionId connection) {
  open_.erase(connection);
  orders_.add({Kind::kClose, own_id(connection)});
}

void ShardThread::set_certificate(const Certificate& certificate) {
  loop_.post([this, certificate] { shard_.server().set_certificate(certificate); });
}

ShardCounters ShardThread::counters() const {
  const std::scoped_lock lock(mutex_);
  return counters_;
}

void ShardThread::on_news(const Mailbox::Notification& notification) {
  const ConnectionId connection{first_id_ + raw(notification.connection)};
  if (notification.kind == Kind::kRequest) {
    on_request(connection, notification);
  } else if (notification.kind == Kind::kMessage && open_.contains(connection)) {
    listener_.on_message(monotonic_now(), connection, notification.head);
  } else if (notification.kind == Kind::kClose && open_.erase(connection) > 0) {
    listener_.on_closed(monotonic_now(), connection);
  }
}

void ShardThread::on_request(ConnectionId connection, const Mailbox::Notification& notification) {
  const auto request = unpack<Request>(notification.head);
  const std::string text(notification.body.begin(), notification.body.end());
  const int status = listener_.authorise(connection, request.from, text.substr(0, request.path_bytes),
                                         text.substr(request.path_bytes));
  orders_.add({Kind::kAnswer, notification.connection, std::bit_cast<Raw<int>>(status)});
  if (status != kStatusOk) return;
  open_.insert(connection);
  listener_.on_opened(monotonic_now(), connection);
}

ConnectionId ShardThread::own_id(ConnectionId connection) const {
  return ConnectionId{raw(connection) - first_id_};
}

Instant ShardThread::turn(Instant now) {
  const Instant due = shard_.flush(now);
  news_.deliver();
  const std::scoped_lock lock(mutex_);
  counters_ = shard_.counters();
  return std::min(due, now + kLongestRest);
}

void ShardThread::on_order(const Mailbox::Notification& notification) {
  if (notification.kind == Kind::kMessage) {
    shard_.send(notification.connection, notification.head, notification.body);
  } else if (notification.kind == Kind::kClose) {
    shard_.server().close(monotonic_now(), notification.connection);
  } else if (!shard_.server().answer(monotonic_now(), notification.connection,
                                     unpack<int>(notification.head))) {
    news_.add({Kind::kClose, notification.connection});
  }
}

int ShardThread::authorise(ConnectionId connection, const Address& from, std::string_view path,
                           std::string_view origin) {
  Bytes text(path.begin(), path.end());
  text.insert(text.end(), origin.begin(), origin.end());
  const Request request{.from = from, .path_bytes = static_cast<std::uint16_t>(path.size())};
  news_.add({Kind::kRequest, connection, std::bit_cast<Raw<Request>>(request), text});
  return kStatusLater;
}

// The listener has been told already, with the answer.
void ShardThread::on_opened(Instant /*now*/, ConnectionId /*connection*/) {}

void ShardThread::on_message(Instant /*now*/, ConnectionId connection, ByteView message) {
  news_.add({Kind::kMessage, connection, message});
}

void ShardThread::on_closed(Instant /*now*/, ConnectionId connection) {
  news_.add({Kind::kClose, connection});
}

}  // namespace holdfast::inline transport
