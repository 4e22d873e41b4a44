#pragma once

#include <memory>

#include "admin/admin.h"
#include "encoder/encoder.h"
#include "input/sound_meter.h"
#include "server/address_book.h"
#include "server/fleet_socket.h"
#include "server/open_source.h"
#include "server/server_basics.h"
#include "server/snapshot.h"
#include "settings/settings.h"

namespace holdfast {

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
  void keep_house(Instant now);

  ServerBasics basics_;
  FleetSocket fleet_;
  std::optional<SoundMeter> sound_;  // of a real input
  std::unique_ptr<Source> source_;
  AddressBook peer_;  // the other encoder, if any
  Encoder encoder_;
  RollKeeper roll_;
  Snapshot<Published> published_;
  AdminListener admin_;
};

}  // namespace holdfast
