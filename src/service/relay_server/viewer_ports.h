#pragma once

#include <memory>
#include <unordered_map>

#include "service/relay_server/certificate_files.h"
#include "service/relay_server/switchboard.h"
#include "transport/endpoint/quic_endpoint.h"
#include "transport/http/server.h"

namespace holdfast::inline service {

// The two carriers by which viewers reach a relay, on one port number: WebTransport on UDP, and the page
// and WebSocket on TCP. It belongs to the loop's thread.
class ViewerPorts final : private SessionListener, private WebSocketListener {
 public:
  // On the loop's thread, and by the server's clock.
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void on_viewer_opened(Instant now, LectureId lecture, ConnectionId connection,
                                  Carrier carrier) = 0;
    virtual void on_viewer_message(Instant now, ConnectionId connection, ByteView message) = 0;
    virtual void on_viewer_closed(Instant now, ConnectionId connection) = 0;
  };

  ViewerPorts(EventLoop& loop, const ServerClock& clock, const RelaySettings& settings,
              const ServedCertificate& served, const Switchboard& router, Listener& listener);

  void send(ConnectionId connection, ByteView head, ByteView body);
  void close(ConnectionId connection);
  // As close(), for a connection that the core has not given up.
  void expel(ConnectionId connection);
  // None if it has closed.
  [[nodiscard]] LectureId lecture_of(ConnectionId connection) const;
  [[nodiscard]] HolderRoll::Seated personal_seats(const std::vector<ConnectionId>& seats) const;
  // As QuicEndpoint::flush(), on the machine's clock.
  Instant flush(Instant now);
  void set_certificate(const ServedCertificate& served);
  // Of the player's files, for all who fetch them.
  void limit_downloads(double mbps) { http_->limit_downloads(mbps); }

  // Of the busiest thread.
  Duration idle_time() { return endpoint_->idle_time(); }
  [[nodiscard]] Duration websocket_cpu_time() const { return http_->websocket_cpu_time(); }
  [[nodiscard]] const QuicEndpoint& endpoint() const { return *endpoint_; }

 private:
  struct Admitted {
    TicketHold hold;
    std::optional<HolderTag> holder;
    std::uint64_t order = 0;
    LectureId lecture{};
  };

  void listen(const RelaySettings& settings, const ServedCertificate& served);

  int authorise(ConnectionId connection, const Address& from, std::string_view path,
                std::string_view origin) override;
  void on_opened(Instant now, ConnectionId connection) override;
  void on_message(Instant now, ConnectionId connection, ByteView message) override;
  void on_closed(Instant now, ConnectionId connection) override;

  // On the HTTP thread.
  HttpResponse on_upgrade(ConnectionId connection, const HttpRequest& request) override;
  void on_opened(ConnectionId connection) override;
  void on_message(ConnectionId connection, ByteView message) override;
  void on_closed(ConnectionId connection) override;

  EventLoop& loop_;
  const ServerClock& clock_;
  const Switchboard& router_;
  Listener& listener_;
  std::uint64_t opened_ = 0;
  std::unordered_map<ConnectionId, Admitted> admitted_;           // on either carrier
  std::unordered_map<ConnectionId, Admitted> websocket_tickets_;  // the HTTP thread's
  std::unique_ptr<QuicEndpoint> endpoint_;
  std::unique_ptr<HttpServer> http_;
};

}  // namespace holdfast::inline service
