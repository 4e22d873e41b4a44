#pragma once

#include <functional>
#include <optional>
#include <string>

#include "service/relay_server/forum_port.h"
#include "service/relay_server/host_figures.h"
#include "service/relay_server/relay_certificate.h"
#include "service/relay_server/relay_log.h"
#include "service/relay_server/served_streams.h"
#include "service/relay_server/worker_thread.h"
#include "service/server/address_book.h"
#include "service/server/fleet_socket.h"
#include "service/server/server_basics.h"
#include "service/server/vote_file.h"
#include "transport/net/addresses.h"

namespace holdfast::inline service {

// A relay host on real sockets. It takes over the process's signals.
class RelayServer final : private HostDriver, private WorkerPorts::Listener, private WorkerThread::Office {
 public:
  using Reread = std::function<RelaySettings()>;

  // `settings` have passed require_fit().
  // Listens at once, or throws with one line that names the cause. On SIGHUP, `reread` gives new ticket keys,
  // on another thread.
  RelayServer(const RelaySettings& settings, ServerClock& clock, Reread reread);

  [[nodiscard]] RelayId id() const { return id_; }
  [[nodiscard]] std::uint16_t viewer_port() const { return ports_->port(); }
  [[nodiscard]] std::uint16_t fleet_port() const { return fleet_.port(); }
  [[nodiscard]] std::uint16_t admin_port() const { return admin_.port(); }
  [[nodiscard]] std::string contact() const;

  // Until it has drained, which SIGTERM starts, or until SIGINT or a second SIGTERM.
  void run();

 private:
  struct Published {
    RelayStatus status;
    std::vector<Figure> figures;
    Duration drain_left{};
    Instant at;
  };

  void send_to_server(const Address& to, ByteView head, ByteView body) override;
  void send_to_viewer(ConnectionId connection, ByteView head, ByteView body) override;
  void close_viewer(ConnectionId connection) override;
  void visit_ended(const Visit& visit) override;
  [[nodiscard]] Duration round_length() const override { return QuicEndpoint::kRound; }
  void keep_pace(Duration span) override { basics_.loop().keep_pace(span); }
  void hurry(Duration span) override { basics_.loop().hurry(span); }
  Recorder& recorder_for(LectureId lecture) override { return basics_.recorder(lecture); }
  void on_attached(LectureId lecture, Relay& relay) override { streams_.find(lecture)->on_attached(relay); }
  void on_detached(LectureId lecture) override { streams_.find(lecture)->on_detached(lecture); }
  void on_forgotten(LectureId lecture) override { basics_.close_log(lecture); }
  void send_to_worker(WorkerIndex worker, ToWorker&& message) override;
  void on_worker_message(WorkerIndex worker, ToHost message) override;
  void enrol(ConnectionId connection, LectureId lecture, const Bearer& bearer) override;
  void strike(ConnectionId connection) override;
  bool take_side_message(ConnectionId connection, ByteView message) override;
  void on_viewer_opened(Instant now, ConnectionId connection, Carrier carrier,
                        const Entrant& entrant) override;
  void on_viewer_message(Instant now, ConnectionId connection, ByteView message) override;
  void on_viewer_closed(Instant now, ConnectionId connection) override;

  std::vector<WorkerPorts::Thread> hire_workers();
  RelayHooks admin_hooks();
  void on_signal(int signal);
  SideThread::Job read_keys(Reread reread, std::string fleet_secret);
  void use_new_keys(const tl::expected<Keyring, std::string>& keys);
  void use_new_certificate();
  void drain();
  void stop_after_drain(Instant now);
  void watch_door(Instant machine_now);
  void measure_cpu(Instant now, const RelayStatus& status);
  void keep_house(Instant now);
  [[nodiscard]] HostReport report_of(const RelayStatus& status) const;
  void publish(RelayStatus status);

  RelayId id_;
  Duration drain_timeout_;
  double egress_mbps_;
  std::uint32_t max_viewers_;
  std::uint32_t threads_;
  double core_share_;
  ServerBasics basics_;
  RelayCertificate certificate_;
  ServedStreams streams_;
  AddressBook neighbours_;
  FleetSocket fleet_;
  VoteFile vote_file_;
  std::optional<Host> host_;                            // made last, once the contact is known
  std::vector<std::unique_ptr<WorkerThread>> workers_;  // from the second on
  std::optional<ViewerPorts> ports_;
  std::optional<ForumPort> forum_;
  HostPort advertised_;
  RelayLog log_;
  HostFigures figures_;
  ThreadMeter meter_;
  ThreadFigures all_threads_;
  bool terminated_ = false;
  SideThread key_reader_;
  Snapshot<Published> published_;
  AdminListener admin_;
};

}  // namespace holdfast::inline service
