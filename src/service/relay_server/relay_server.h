#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <string>

#include "service/relay_server/cpu_gauge.h"
#include "service/relay_server/frame_dropper.h"
#include "service/relay_server/host_figures.h"
#include "service/relay_server/relay_certificate.h"
#include "service/relay_server/relay_log.h"
#include "service/relay_server/served_stream.h"
#include "service/server/address_book.h"
#include "service/server/fleet_socket.h"
#include "service/server/server_basics.h"
#include "transport/net/addresses.h"

namespace holdfast::inline service {

// A relay host on real sockets. It takes over the process's signals.
class RelayServer final : private HostDriver, private ViewerPorts::Listener {
 public:
  using Reread = std::function<RelaySettings()>;

  // `settings` have passed require_fit().
  // Listens at once, or throws with one line that names the cause. On SIGHUP, `reread` gives new ticket keys,
  // on another thread.
  RelayServer(const RelaySettings& settings, ServerClock& clock, Reread reread);

  [[nodiscard]] RelayId id() const { return id_; }
  [[nodiscard]] std::uint16_t viewer_port() const { return ports_->endpoint().local_address().port; }
  [[nodiscard]] std::uint16_t fleet_port() const { return fleet_.port(); }
  [[nodiscard]] std::uint16_t admin_port() const { return admin_.port(); }
  [[nodiscard]] std::string contact() const;

  // Until it has drained, which SIGTERM starts, or until SIGINT or a second SIGTERM.
  void run();

 private:
  using Keyrings = std::map<std::string, Keyring>;  // by stream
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
  Recorder& recorder_for(LectureId lecture) override { return basics_.recorder(lecture); }
  void on_attached(LectureId lecture, Relay& relay) override { stream_of(lecture).on_attached(relay); }
  void on_detached(LectureId lecture) override { stream_of(lecture).on_detached(lecture); }
  void on_forgotten(LectureId lecture) override { basics_.close_log(lecture); }
  void on_viewer_opened(Instant now, LectureId lecture, ConnectionId connection, Carrier carrier) override;
  void on_viewer_message(Instant now, ConnectionId connection, ByteView message) override;
  void on_viewer_closed(Instant now, ConnectionId connection) override;

  std::deque<ServedStream> open_streams(const RelaySettings& settings);
  // The first stream turns away what is of none.
  ServedStream& stream_of(LectureId lecture);
  RelayHooks admin_hooks();
  void on_signal(int signal);
  SideThread::Job read_keys(Reread reread, std::string fleet_secret);
  void use_new_keys(const tl::expected<Keyrings, std::string>& keys);
  void use_new_certificate();
  void drain();
  void stop_after_drain(Instant now);
  void measure_cpu(Instant now, const RelayStatus& status);
  void keep_house(Instant now);
  void publish(RelayStatus status);

  RelayId id_;
  Duration drain_timeout_;
  double egress_mbps_;
  ServerBasics basics_;
  RelayCertificate certificate_;
  Switchboard switchboard_;
  std::map<LectureId, ServedStream*> by_first_lecture_;
  std::deque<ServedStream> streams_;
  AddressBook neighbours_;
  FleetSocket fleet_;
  std::optional<Host> host_;  // made last, once the contact is known
  std::optional<ViewerPorts> ports_;
  HostPort advertised_;
  RelayLog log_;
  HostFigures figures_;
  CpuGauge gauge_;
  FrameDropper dropper_;
  bool terminated_ = false;
  SideThread key_reader_;
  Snapshot<Published> published_;
  AdminListener admin_;
};

}  // namespace holdfast::inline service
