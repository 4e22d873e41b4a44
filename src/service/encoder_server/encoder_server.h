#pragma once

#include <memory>

#include "core/captions/caption_servers.h"
#include "core/encoder/encoder.h"
#include "media/input/sound_meter.h"
#include "service/access/holder_seats.h"
#include "service/admin/admin.h"
#include "service/encoder_server/open_source.h"
#include "service/server/address_book.h"
#include "service/server/fleet_socket.h"
#include "service/server/server_basics.h"
#include "service/server/snapshot.h"
#include "service/settings/settings.h"

namespace holdfast::inline service {

// The encoder core on real sockets. It takes over the process's signals.
class EncoderServer {
 public:
  using OpenSource = std::function<std::unique_ptr<Source>(EventLoop& loop, const OnSound& on_sound)>;

  // Listens at once, or throws with one line that names the cause.
  EncoderServer(const EncoderSettings& settings, ServerClock& clock, const OpenSource& open_source);

  [[nodiscard]] std::uint16_t fleet_port() const { return fleet_.port(); }
  [[nodiscard]] std::uint16_t admin_port() const { return admin_.port(); }

  // Until SIGINT, SIGTERM or stop().
  void run();
  // From any thread.
  void stop() { basics_.loop().stop(); }

 private:
  struct Published {
    EncoderStatus status;
    std::uint64_t refused_datagrams = 0;
  };

  EncoderHooks admin_hooks(const EncoderSettings& settings);
  // From the admin listener's thread.
  bool declare_peer_dead();
  // False if the datagram is something else.
  bool take_holder_seats(const Address& from, ByteView datagram);
  void keep_house(Instant now);

  ServerBasics basics_;
  FleetSocket fleet_;
  std::optional<SoundMeter> sound_;  // of a real input
  std::unique_ptr<Source> source_;
  AddressBook peer_;  // the other encoder, if any
  Encoder encoder_;
  HeartbeatCollector heartbeats_;
  EncoderCaptions captions_;
  HolderTally holders_;
  Snapshot<Published> published_;
  AdminListener admin_;
};

}  // namespace holdfast::inline service
