#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "core/host/dispatcher.h"
#include "service/relay_server/switchboard.h"
#include "transport/endpoint/quic_endpoint.h"
#include "transport/http/server.h"

namespace holdfast::inline service {

// On either carrier, a connection's id names the worker that has it.
constexpr WorkerIndex worker_of(ConnectionId connection) {
  return static_cast<WorkerIndex>((raw(connection) & ~kWebSocketIdBit) >> kSiblingShift);
}

// What a connection's request was found to be.
struct Entrant {
  LectureId lecture{};
  Bearer bearer;
  TicketHold hold;
  SharedBerth berth;

  [[nodiscard]] WorkerIndex worker() const { return berth ? berth->worker : 0; }
};

// One worker's viewers, on both carriers. It belongs to that worker's thread.
class WorkerPorts final : private SessionListener {
 public:
  // By the server's clock.
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void on_viewer_opened(Instant now, ConnectionId connection, Carrier carrier,
                                  const Entrant& entrant) = 0;
    virtual void on_viewer_message(Instant now, ConnectionId connection, ByteView message) = 0;
    virtual void on_viewer_closed(Instant now, ConnectionId connection) = 0;
  };
  struct Thread {
    EventLoop& loop;
    Listener& listener;
  };
  // What all the workers' ports use. It is set before their loops run.
  struct Commons {
    const ServerClock& clock;
    const Switchboard& router;
    std::shared_ptr<Dispatcher> dispatcher;
    std::vector<std::unique_ptr<WorkerPorts>> workers;
    std::unique_ptr<HttpServer> http;

    [[nodiscard]] Entrant place(WatchDecision decision, WorkerIndex nearest) const;
  };

  WorkerPorts(WorkerIndex index, const Thread& thread, UdpSocket socket, const Certificate& certificate,
              const Commons& commons);

  void send(ConnectionId connection, ByteView head, ByteView body);
  void close(ConnectionId connection);
  // As close(), for a connection that the core has not given up.
  void expel(ConnectionId connection);
  // As QuicEndpoint::flush(), on the machine's clock.
  Instant flush(Instant now);
  [[nodiscard]] QuicEndpoint& endpoint() { return endpoint_; }
  // Since the last call.
  std::uint64_t take_seatless_answers() { return std::exchange(seatless_answers_, 0); }
  [[nodiscard]] WorkerIndex index() const { return index_; }
  [[nodiscard]] EventLoop& loop() const { return loop_; }

  // From the HTTP server's threads, and by its ids.
  void post_opened(ConnectionId websocket, Entrant entrant);
  void post_message(ConnectionId websocket, ByteView message);
  void post_closed(ConnectionId websocket);

 private:
  int authorise(ConnectionId connection, const Address& from, std::string_view path,
                std::string_view origin) override;
  void on_opened(Instant now, ConnectionId connection) override;
  void on_message(Instant now, ConnectionId connection, ByteView message) override;
  void on_closed(Instant now, ConnectionId connection) override;
  // From the HTTP server's id to this worker's, and back.
  [[nodiscard]] ConnectionId translate(ConnectionId websocket) const;

  WorkerIndex index_;
  std::uint64_t seatless_answers_ = 0;
  EventLoop& loop_;
  Listener& listener_;
  const Commons& commons_;
  boost::unordered_flat_map<ConnectionId, Entrant> entrants_;
  QuicEndpoint endpoint_;
};

}  // namespace holdfast::inline service
