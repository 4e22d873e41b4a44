#include "service/relay_server/worker_ports.h"

#include "core/wire/kin.h"
#include "core/wire/link_messages.h"
#include "core/wire/viewer_messages.h"

namespace holdfast::inline service {
namespace {

// With no connection only the other servers wait. Any viewer's gaps would show a longer round.
constexpr Duration kRoundOfNone = 16ms;

bool is_websocket(ConnectionId connection) {
  return (raw(connection) & kWebSocketIdBit) != 0;
}

}  // namespace

Entrant WorkerPorts::Commons::place(WatchDecision decision, WorkerIndex nearest) const {
  return {decision.lecture, std::move(decision.bearer), std::move(decision.hold),
          dispatcher->place(decision.lecture, decision.tab, nearest)};
}

WorkerPorts::WorkerPorts(WorkerIndex index, const Thread& thread, UdpSocket socket,
                         const Certificate& certificate, const Commons& commons)
    : index_(index),
      loop_(thread.loop),
      listener_(thread.listener),
      commons_(commons),
      endpoint_(loop_, std::move(socket), certificate, *this) {}

ConnectionId WorkerPorts::translate(ConnectionId websocket) const {
  return ConnectionId{raw(websocket) ^ (std::uint64_t{index_} << kSiblingShift)};
}

void WorkerPorts::send(ConnectionId connection, ByteView head, ByteView body) {
  const std::uint8_t type = head.empty() ? 0 : head.front();
  if (type == wire::WaitAck::kType || type == wire::Refusal::kType) ++seatless_answers_;
  if (!is_websocket(connection)) {
    // A piece that could not share a packet is not worth reading.
    const bool is_small = body.size() <= kMaxMessageBytes / 2;
    return endpoint_.send(connection, head, body,
                          is_small ? std::optional(wire::kin_of(head)) : std::nullopt);
  }
  // Only a seat is sent these, and many times a second.
  if (type == wire::Piece::kType || type == wire::Sound::kType || type == wire::Notice::kType) {
    commons_.http->send(translate(connection), head, body, type == wire::Sound::kType, index_);
  } else {
    commons_.http->answer(translate(connection), head, body, index_);
  }
}

void WorkerPorts::close(ConnectionId connection) {
  entrants_.erase(connection);
  if (is_websocket(connection)) {
    commons_.http->close(translate(connection), index_);
  } else {
    endpoint_.close(connection);
  }
}

void WorkerPorts::expel(ConnectionId connection) {
  close(connection);
  listener_.on_viewer_closed(commons_.clock.now(), connection);
}

Instant WorkerPorts::flush(Instant now) {
  commons_.http->flush(index_);
  // Threads wait for each other's messages.
  const bool is_idle = entrants_.empty() && index_ == 0 && commons_.dispatcher->awake() == 1;
  loop_.stretch_rounds(is_idle ? kRoundOfNone : Duration{});
  return endpoint_.flush(now);
}

int WorkerPorts::authorise(ConnectionId connection, const Address& /*from*/, std::string_view path,
                           std::string_view origin) {
  WatchDecision decision =
      commons_.router.watch({.target = std::string(path), .headers = {{"origin", std::string(origin)}}});
  if (decision.response.status != kStatusOk) return decision.response.status;
  Entrant entrant = commons_.place(std::move(decision), index_);
  if (entrant.worker() == index_) {
    entrants_[connection] = std::move(entrant);
    return kStatusOk;
  }
  WorkerPorts& owner = *commons_.workers.at(entrant.worker());
  endpoint_.hand_over(connection, entrant.worker(),
                      [&owner, entrant](ConnectionId moved) { owner.entrants_[moved] = entrant; });
  return kStatusLater;
}

void WorkerPorts::on_opened(Instant now, ConnectionId connection) {
  // A copy, since the listener may close it.
  listener_.on_viewer_opened(commons_.clock.from_machine(now), connection, Carrier::kWebTransport,
                             Entrant(entrants_.at(connection)));
}

void WorkerPorts::on_message(Instant now, ConnectionId connection, ByteView message) {
  listener_.on_viewer_message(commons_.clock.from_machine(now), connection, message);
}

void WorkerPorts::on_closed(Instant now, ConnectionId connection) {
  entrants_.erase(connection);
  listener_.on_viewer_closed(commons_.clock.from_machine(now), connection);
}

// If the loop is so far behind that it drops a post, the core or the viewer times the connection out.
void WorkerPorts::post_opened(ConnectionId websocket, Entrant entrant) {
  loop_.post([this, connection = translate(websocket), entrant = std::move(entrant)] {
    entrants_[connection] = entrant;
    listener_.on_viewer_opened(commons_.clock.now(), connection, Carrier::kWebSocket, entrant);
  });
}

void WorkerPorts::post_message(ConnectionId websocket, ByteView message) {
  loop_.post([this, connection = translate(websocket), copy = Bytes(message.begin(), message.end())] {
    if (entrants_.contains(connection)) listener_.on_viewer_message(commons_.clock.now(), connection, copy);
  });
}

void WorkerPorts::post_closed(ConnectionId websocket) {
  loop_.post([this, connection = translate(websocket)] {
    if (entrants_.erase(connection) > 0) listener_.on_viewer_closed(commons_.clock.now(), connection);
  });
}

}  // namespace holdfast::inline service
