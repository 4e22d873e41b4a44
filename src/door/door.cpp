#include "door/door.h"

#include "net/clock.h"

namespace holdfast {
namespace {

constexpr Duration kRoundSpacing = 1ms;

}  // namespace

Door::Door(EventLoop& loop, const Address& local, const Certificate& certificate, SessionListener& listener,
           const WebTransportLimits& limits)
    : loop_(loop), socket_(local), server_(limits, certificate, *this, listener), now_(monotonic_now()) {
  loop_.set_round_spacing(kRoundSpacing);
  loop_.watch(socket_.descriptor(), [this] {
    now_ = monotonic_now();
    socket_.receive([this](const Address& from, ByteView packet) { server_.on_packet(now_, from, packet); });
  });
}

Door::~Door() {
  loop_.unwatch(socket_.descriptor());
  server_.close_all(monotonic_now());
  socket_.flush();
}

void Door::send(ConnectionId connection, ByteView head, ByteView body) {
  if (now_ == kLongAgo) now_ = monotonic_now();
  server_.send(now_, connection, head, body);
}

void Door::close(ConnectionId connection) {
  server_.close(monotonic_now(), connection);
}

Instant Door::flush(Instant now) {
  const std::uint32_t sessions = server_.counters().sessions;
  const Instant due = server_.poll(now);
  socket_.flush();
  now_ = kLongAgo;
  return server_.counters().sessions == sessions ? due : now;
}

void Door::send_packet(const Address& to, ByteView packet) {
  socket_.send(to, packet);
}

}  // namespace holdfast
