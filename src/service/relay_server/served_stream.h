#pragma once

#include "core/host/host.h"
#include "service/relay_server/caption_port.h"
#include "service/relay_server/viewer_ports.h"
#include "service/server/address_book.h"
#include "service/server/lecture_keeper.h"
#include "service/server/server_basics.h"
#include "transport/srt/srt_splitter.h"

namespace holdfast::inline service {

// One stream on a relay server, through all its lectures: its plan, its tickets, and what travels beside its
// frames. It belongs to the loop's thread, but for its router.
class ServedStream {
 public:
  // What the server's streams share. Nothing in it is used before start().
  struct Server {
    RelayId id{};
    ServerBasics& basics;
    RelayHost& driver;
    std::optional<Host>& host;
    std::optional<ViewerPorts>& ports;
  };

  // `settings` are those of this stream alone.
  ServedStream(const RelaySettings& settings, const Server& server, AddressBook::Start lookup);

  void start(const std::string& contact, const Address& fleet_address);
  void on_attached(Relay& relay);
  void on_detached(LectureId lecture);
  void on_datagram(const Address& from, ByteView datagram);
  // False if it is for the core.
  bool take_viewer_message(Instant now, ConnectionId connection, ByteView message);
  void on_visit_ended(const Visit& visit);
  // Returns when to call it again, on the machine's clock.
  Instant poll(Instant machine_now);
  void keep_house(Instant now, const std::string& contact, bool has_lapsed_certificate);
  void use_keys(const Keyring& keys);

  [[nodiscard]] const std::string& name() const { return settings_.server.stream; }
  [[nodiscard]] RequestRouter& router() { return router_; }
  [[nodiscard]] std::vector<Address> encoders() const;
  [[nodiscard]] std::vector<Figure> figures();

 private:
  // The keeper's, with what it leaves out taken from the config.
  [[nodiscard]] LecturePlan whole_plan() const;
  void follow_plan();
  void begin_lecture();
  void send_upward(const Address& to, ByteView message);
  // Its totals are of all its lectures so far.
  [[nodiscard]] RelayStatus status(Instant now) const;
  void publish_contacts(const std::string& own, const RelayStatus& status);
  void tell_of_holders(Instant now);
  // False if the datagram is something else.
  bool take_full_holders(ByteView datagram);
  [[nodiscard]] Instant now() const { return server_.basics.clock().now(); }

  RelaySettings settings_;
  Server server_;
  RequestRouter router_;
  AddressBook encoders_;
  LectureKeeper keeper_;
  // These two are of the newest lecture, while the host carries it.
  Relay* relay_ = nullptr;
  std::optional<CaptionPort> caption_port_;
  RelayStatus at_last_end_;
  std::optional<HeartbeatSender> heartbeats_;
  HolderRoll holders_;
  std::unique_ptr<SrtSplitter> splitter_;  // if the presenter calls this relay
};

}  // namespace holdfast::inline service
