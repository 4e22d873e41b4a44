#pragma once

#include "service/control_link/control_link.h"
#include "service/control_link/revocation_keeper.h"
#include "service/ingest/page_entrance.h"
#include "service/ingest/rtmp_entrance.h"
#include "service/ingest/srt_entrance.h"
#include "service/ingest/whip_entrance.h"
#include "service/server/call_file.h"
#include "service/server/fleet_socket.h"
#include "service/server/server_basics.h"
#include "service/settings/pool_settings.h"

namespace holdfast::inline service {

// Takes the calls of a campus's presenters. It is a process of its own, so that no restart of an agent or a
// relay drops one. It takes over the process's signals.
class IngestServer {
 public:
  // Listens at once, or throws with one line that names the cause.
  IngestServer(const IngestSettings& settings, ServerClock& clock);

  // Until SIGINT or SIGTERM.
  void run();

 private:
  Reception& informed_reception();
  Reception& restored_reception();
  void set_clock(Instant now);
  void on_datagram(const Address& from, ByteView datagram);
  void shut_out_revoked(Instant now);
  // Null if it has no certificate.
  HttpsIdentity watch_certificate(const IngestSettings& settings);

  HostOffer offer_;
  Certificate certificate_;  // that it serves
  ServerBasics basics_;
  Reception reception_;
  FleetSocket fleet_;  // only to ask relays what is revoked
  RevocationKeeper revocations_{offer_.id, fleet_};
  ControlLink control_;
  CallFile calls_;
  KeptText queues_;
  SrtEntrance srt_;
  std::optional<RtmpEntrance> rtmp_;
  std::optional<RtmpEntrance> rtmps_;
  std::optional<WhipEntrance> whip_;
  std::optional<PageEntrance> page_;
  std::optional<SideThread> certificate_watch_;
};

}  // namespace holdfast::inline service
