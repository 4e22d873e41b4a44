#include "door/lane.h"

#include <utility>

#include "net/clock.h"

namespace holdfast {
namespace {

WebTransportLimits on_real_time(WebTransportLimits limits) {
  limits.cpu_time = [] { return thread_cpu_time(); };
  return limits;
}

}  // namespace

Lane::Lane(std::size_t shard, UdpSocket socket, const Certificate& certificate, DoorListener& listener,
           const WebTransportLimits& limits)
    : first_id_(std::uint64_t{shard} << kShardShift),
      listener_(listener),
      socket_(std::move(socket)),
      server_(on_real_time(limits), certificate, *this, *this) {}

Lane::~Lane() {
  server_.close_all(monotonic_now());
  socket_.flush();
}

void Lane::receive(Instant now) {
  now_ = now;
  socket_.receive([this](const Address& from, ByteView packet) { server_.on_packet(now_, from, packet); });
}

void Lane::send(ConnectionId connection, ByteView head, ByteView body) {
  if (now_ == kLongAgo) now_ = monotonic_now();
  server_.send(now_, inner(connection), head, body);
}

void Lane::poll(Instant now) {
  // The viewers' packets do not wait for handshakes.
  socket_.flush();
  due_ = server_.poll(now);
  socket_.flush();
}

bool Lane::tell(Instant now) {
  if (news_.empty()) return false;
  for (const News& news : std::exchange(news_, {})) {
    if (news.kind == News::Kind::kRequest) {
      answer(now, news);
    } else if (news.kind == News::Kind::kMessage && open_.contains(news.connection)) {
      listener_.on_message(now, news.connection, news.message);
    } else if (news.kind == News::Kind::kClose && open_.erase(news.connection) > 0) {
      listener_.on_closed(now, news.connection);
    }
  }
  return true;
}

void Lane::answer(Instant now, const News& request) {
  const ConnectionId connection = request.connection;
  const int status = listener_.authorise(connection, request.from, request.path, request.origin);
  const bool is_alive = server_.answer(now, inner(connection), status);
  if (status != kStatusOk) return;
  // The listener has been promised that it opens.
  if (is_alive) open_.insert(connection);
  listener_.on_opened(now, connection);
  if (!is_alive) listener_.on_closed(now, connection);
}

void Lane::close(ConnectionId connection) {
  open_.erase(connection);
  server_.close(monotonic_now(), inner(connection));
}

Instant Lane::end_turn() {
  socket_.flush();
  now_ = kLongAgo;
  return due_;
}

void Lane::send_packet(const Address& to, ByteView packet) {
  socket_.send(to, packet);
}

int Lane::authorise(ConnectionId connection, const Address& from, std::string_view path,
                    std::string_view origin) {
  news_.push_back({.kind = News::Kind::kRequest,
                   .connection = outer(connection),
                   .from = from,
                   .path = std::string(path),
                   .origin = std::string(origin)});
  return kStatusLater;
}

// answer() tells the listener.
void Lane::on_opened(Instant /*now*/, ConnectionId /*connection*/) {}

void Lane::on_message(Instant now, ConnectionId connection, ByteView message) {
  if (listener_.on_message_in_shard(now, outer(connection), message)) return;
  news_.push_back({News::Kind::kMessage, outer(connection), Bytes(message.begin(), message.end())});
}

void Lane::on_closed(Instant /*now*/, ConnectionId connection) {
  news_.push_back({News::Kind::kClose, outer(connection)});
}

}  // namespace holdfast
