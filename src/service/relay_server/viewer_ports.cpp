#include "service/relay_server/viewer_ports.h"

#include <algorithm>
#include <system_error>
#include <thread>

#include "core/wire/link_messages.h"
#include "core/wire/viewer_messages.h"
#include "service/server/log.h"
#include "service/server/server_basics.h"
#include "transport/net/file_limit.h"
#include "transport/net/places.h"

namespace holdfast::inline service {
namespace {

constexpr int kFreePortTries = 20;
// Four serve pages faster than half of a 10 Gbit/s link takes them.
constexpr unsigned kMostDoors = 4;
constexpr std::size_t kMaxTcpConnections = 8192;

bool is_websocket(ConnectionId connection) {
  return (raw(connection) & kWebSocketIdBit) != 0;
}

// Leaves descriptors for the admin listener and for files.
std::size_t tcp_connection_cap() {
  return std::min(kMaxTcpConnections, raise_file_limit() / 2);
}

}  // namespace

ViewerPorts::ViewerPorts(EventLoop& loop, const ServerClock& clock, const RelaySettings& settings,
                         const ServedCertificate& served, const Switchboard& router, Listener& listener)
    : loop_(loop), clock_(clock), router_(router), listener_(listener) {
  listen(settings, served);
  if (!http_->has_bbr()) {
    log_event(LogLevel::kWarn, "no BBR",
              {{"effect", "WebSocket viewers on lossy links will fall behind"},
               {"cure", "load tcp_bbr, and add bbr to net.ipv4.tcp_allowed_congestion_control"}});
  }
}

void ViewerPorts::listen(const RelaySettings& settings, const ServedCertificate& served) {
  const Address wanted = bindable(resolve_setting("listen", settings.listen));
  for (int tries = 1; !http_; ++tries) {
    endpoint_ = std::make_unique<QuicEndpoint>(loop_, wanted, served.certificate,
                                               static_cast<SessionListener&>(*this), WebTransportLimits(),
                                               settings.threads);
    try {
      http_ = std::make_unique<HttpServer>(
          HttpServerConfig{.listen = {wanted.ip, endpoint_->local_address().port},
                           .handler = [this](const HttpRequest& request) { return router_.answer(request); },
                           .websockets = this,
                           .identity = served.https,
                           .max_connections = tcp_connection_cap(),
                           .doors = std::clamp(std::thread::hardware_concurrency(), 1U, kMostDoors)});
    } catch (const std::system_error&) {
      // A port that is free for UDP may be taken for TCP.
      if (wanted.port != 0 || tries == kFreePortTries) {
        throw;
      }
    }
  }
}

void ViewerPorts::send(ConnectionId connection, ByteView head, ByteView body) {
  if (!is_websocket(connection)) return endpoint_->send(connection, head, body);
  const std::uint8_t type = head.empty() ? 0 : head.front();
  // Only a seat is sent these, and at least one every 40 ms.
  if (type == wire::Piece::kType || type == wire::Sound::kType || type == wire::Notice::kType) {
    http_->send(connection, head, body, type == wire::Sound::kType);
  } else {
    http_->answer(connection, head, body);
  }
}

void ViewerPorts::close(ConnectionId connection) {
  admitted_.erase(connection);
  if (is_websocket(connection)) {
    http_->close(connection);
  } else {
    endpoint_->close(connection);
  }
}

void ViewerPorts::expel(ConnectionId connection) {
  close(connection);
  listener_.on_viewer_closed(clock_.now(), connection);
}

LectureId ViewerPorts::lecture_of(ConnectionId connection) const {
  const auto found = admitted_.find(connection);
  return found == admitted_.end() ? LectureId{} : found->second.lecture;
}

HolderRoll::Seated ViewerPorts::personal_seats(const std::vector<ConnectionId>& seats) const {
  HolderRoll::Seated seated;
  for (const ConnectionId connection : seats) {
    const auto found = admitted_.find(connection);
    if (found == admitted_.end()) continue;
    if (const std::optional<HolderTag>& holder = found->second.holder) seated[*holder].push_back(connection);
  }
  for (auto& [holder, connections] : seated) {
    std::ranges::sort(connections, {}, [this](ConnectionId each) { return admitted_.at(each).order; });
  }
  return seated;
}

Instant ViewerPorts::flush(Instant now) {
  http_->flush();
  return endpoint_->flush(now);
}

void ViewerPorts::set_certificate(const ServedCertificate& served) {
  http_->set_identity(served.https);
  endpoint_->set_certificate(served.certificate);
}

int ViewerPorts::authorise(ConnectionId connection, const Address& /*from*/, std::string_view path,
                           std::string_view origin) {
  WatchDecision decision =
      router_.watch({.target = std::string(path), .headers = {{"origin", std::string(origin)}}});
  if (decision.response.status == kStatusOk) {
    admitted_[connection] = {std::move(decision.hold), decision.holder, ++opened_, decision.lecture};
  }
  return decision.response.status;
}

void ViewerPorts::on_opened(Instant now, ConnectionId connection) {
  listener_.on_viewer_opened(clock_.from_machine(now), lecture_of(connection), connection,
                             Carrier::kWebTransport);
}

void ViewerPorts::on_message(Instant now, ConnectionId connection, ByteView message) {
  listener_.on_viewer_message(clock_.from_machine(now), connection, message);
}

void ViewerPorts::on_closed(Instant now, ConnectionId connection) {
  admitted_.erase(connection);
  listener_.on_viewer_closed(clock_.from_machine(now), connection);
}

HttpResponse ViewerPorts::on_upgrade(ConnectionId connection, const HttpRequest& request) {
  WatchDecision decision = router_.watch(request);
  if (decision.response.status == kStatusOk) {
    websocket_tickets_[connection] = {std::move(decision.hold), decision.holder, 0, decision.lecture};
  }
  return std::move(decision.response);
}

// If the loop is so far behind that it drops a post, the core or the viewer times the connection out.
void ViewerPorts::on_opened(ConnectionId connection) {
  const Admitted& ticket = websocket_tickets_[connection];
  loop_.post([this, connection, holder = ticket.holder, lecture = ticket.lecture] {
    admitted_[connection] = {.holder = holder, .order = ++opened_, .lecture = lecture};
    listener_.on_viewer_opened(clock_.now(), lecture, connection, Carrier::kWebSocket);
  });
}

void ViewerPorts::on_message(ConnectionId connection, ByteView message) {
  loop_.post([this, connection, copy = Bytes(message.begin(), message.end())] {
    if (admitted_.contains(connection)) {
      listener_.on_viewer_message(clock_.now(), connection, copy);
    }
  });
}

void ViewerPorts::on_closed(ConnectionId connection) {
  websocket_tickets_.erase(connection);
  loop_.post([this, connection] {
    if (admitted_.erase(connection) > 0) {
      listener_.on_viewer_closed(clock_.now(), connection);
    }
  });
}

}  // namespace holdfast::inline service
