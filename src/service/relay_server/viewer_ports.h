#pragma once

#include <mutex>
#include <unordered_map>

#include "service/relay_server/worker_ports.h"
#include "service/server/certificate_files.h"
#include "transport/net/courier.h"

namespace holdfast::inline service {

// How many the viewers' port takes, by this process's files and memory.
std::size_t tcp_connections_of_host();

// The two carriers by which viewers reach a relay, on one port number: WebTransport on UDP, and the page
// and WebSocket on TCP. It belongs to the first worker's thread, which through it can reach any viewer.
class ViewerPorts final : private WebSocketListener {
 public:
  // It may use fewer than all `threads`. Their loops must have stopped before it is destroyed.
  ViewerPorts(const std::vector<WorkerPorts::Thread>& threads, const ServerClock& clock,
              const RelaySettings& settings, const ServedCertificate& served, const Switchboard& router);

  void send(ConnectionId connection, ByteView head, ByteView body);
  // Closes a connection that its core has not given up.
  void expel(ConnectionId connection);
  // It looks at each connection once for each such object.
  void expel_revoked(const std::shared_ptr<const Revocations>& revocations);
  // Those whose tickets do not open a lecture that begins so late. It looks once for each `time`.
  void expel_for_start_after(std::chrono::sys_seconds time);
  // As QuicEndpoint::flush(), on the machine's clock.
  Instant flush(Instant now);
  void set_certificate(const ServedCertificate& served);
  // Of the player's files, for all who fetch them.
  void limit_downloads(double mbps) const { commons_.http->limit_downloads(mbps); }

  // The roll of every worker's connections.
  void enrol(ConnectionId connection, LectureId lecture, const Bearer& bearer);
  void strike(ConnectionId connection) { roll_.erase(connection); }
  // None if it has closed.
  [[nodiscard]] LectureId lecture_of(ConnectionId connection) const;
  [[nodiscard]] const Bearer* bearer_of(ConnectionId connection) const;
  [[nodiscard]] bool came_after(ConnectionId connection, std::chrono::sys_seconds time) const;
  // Empty unless it has a student's personal ticket.
  [[nodiscard]] std::string student_of(ConnectionId connection) const;
  [[nodiscard]] HolderRoll::Seated personal_seats(const std::vector<ConnectionId>& seats) const;

  [[nodiscard]] WorkerPorts& of(WorkerIndex worker) const { return *commons_.workers[worker]; }
  [[nodiscard]] const std::shared_ptr<Dispatcher>& dispatcher() const { return commons_.dispatcher; }
  [[nodiscard]] Duration websocket_cpu_time() const { return commons_.http->websocket_cpu_time(); }
  [[nodiscard]] std::uint16_t port() const { return commons_.http->port(); }

 private:
  using Order = std::function<void()>;
  struct Enrolled {
    LectureId lecture{};
    Bearer bearer;
    std::uint64_t order = 0;
  };

  void listen(const std::vector<WorkerPorts::Thread>& threads, const RelaySettings& settings,
              const ServedCertificate& served);
  void expel_if(const std::function<bool(const Enrolled&)>& must_go);
  void open_udp(const std::vector<WorkerPorts::Thread>& threads, const Address& local,
                const Certificate& certificate);

  // On the HTTP server's threads.
  HttpResponse on_upgrade(ConnectionId connection, const HttpRequest& request) override;
  void on_opened(ConnectionId connection) override;
  void on_message(ConnectionId connection, ByteView message) override;
  void on_closed(ConnectionId connection) override;

  std::uint64_t opened_ = 0;
  std::uint64_t cleared_ = 0;  // so many of those, by `revocations_`
  std::shared_ptr<const Revocations> revocations_;
  std::chrono::sys_seconds start_after_;
  std::unordered_map<ConnectionId, Enrolled> roll_;
  std::vector<Courier<Order>> orders_;  // to each worker
  std::mutex websockets_mutex_;
  std::unordered_map<ConnectionId, Entrant> websockets_;  // by the HTTP server's ids
  WorkerPorts::Commons commons_;
};

}  // namespace holdfast::inline service
