#pragma once

#include <functional>
#include <optional>
#include <string>

#include "service/relay_server/caption_port.h"
#include "service/relay_server/cpu_gauge.h"
#include "service/relay_server/frame_dropper.h"
#include "service/relay_server/relay_certificate.h"
#include "service/relay_server/relay_log.h"
#include "service/relay_server/viewer_ports.h"
#include "service/server/address_book.h"
#include "service/server/fleet_socket.h"
#include "service/server/lecture_keeper.h"
#include "service/server/server_basics.h"
#include "transport/net/addresses.h"
#include "transport/srt/srt_splitter.h"

namespace holdfast::inline service {

// The relay core on real sockets. It takes over the process's signals.
class RelayServer final : private RelayHost {
 public:
  using Reread = std::function<RelaySettings()>;

  // `settings` have passed require_fit().
  // Listens at once, or throws with one line that names the cause. On SIGHUP, `reread` gives new ticket keys,
  // on another thread.
  RelayServer(const RelaySettings& settings, ServerClock& clock, Reread reread);

  [[nodiscard]] RelayId id() const { return id_; }
  [[nodiscard]] std::uint16_t viewer_port() const { return ports_.endpoint().local_address().port; }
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

  void on_datagram(const Address& from, ByteView datagram);
  LectureKeeper::Hooks lecture_hooks();
  // With a new core, so that nothing of the last lecture is left.
  void begin_lecture();
  // Its totals are of all lectures so far.
  [[nodiscard]] RelayStatus status_at(Instant now) const;
  RelayHooks admin_hooks();
  void on_signal(int signal);
  SideThread::Job read_keys(Reread reread, std::string fleet_secret);
  void use_new_keys(const tl::expected<Keyring, std::string>& keys);
  void use_new_certificate();
  void drain();
  void stop_if_drained(Instant now, const RelayStatus& status);
  void measure_cpu(Instant now, const RelayStatus& status);
  void tell_of_holders(Instant now);
  // False if the datagram is something else.
  bool take_full_holders(ByteView datagram);
  void keep_house(Instant now);
  void publish(RelayStatus status);

  RelayId id_;
  Duration drain_timeout_;
  double egress_mbps_;
  ServerBasics basics_;
  RelayCertificate certificate_;
  RequestRouter router_;
  AddressBook encoders_;
  AddressBook neighbours_;
  FleetSocket fleet_;
  LectureKeeper lecture_;
  RelayConfig core_config_;
  RelayStatus at_last_end_;
  std::optional<Relay> relay_;  // made last, once the contact is known
  CaptionPort caption_port_;
  ViewerPorts ports_;
  HostPort advertised_;
  RelayLog log_;
  std::optional<HeartbeatSender> heartbeats_;
  CpuGauge gauge_;
  FrameDropper dropper_;
  HolderRoll holders_;
  Instant drain_deadline_ = kNever;
  Instant drained_at_ = kNever;
  bool terminated_ = false;
  std::unique_ptr<SrtSplitter> splitter_;  // if the presenter calls this relay
  SideThread key_reader_;
  Snapshot<Published> published_;
  AdminListener admin_;
};

}  // namespace holdfast::inline service
