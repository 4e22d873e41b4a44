#pragma once

#include <memory>

#include "control/plan/lecture_life.h"
#include "core/captions/caption_servers.h"
#include "core/encoder/encoder.h"
#include "media/input/sound_meter.h"
#include "service/access/holder_seats.h"
#include "service/admin/admin.h"
#include "service/control_link/revocation_keeper.h"
#include "service/encoder_server/kept_flag.h"
#include "service/encoder_server/lecture_routes.h"
#include "service/encoder_server/open_source.h"
#include "service/encoder_server/witness_book.h"
#include "service/server/address_book.h"
#include "service/server/fleet_socket.h"
#include "service/server/lecture_keeper.h"
#include "service/server/server_basics.h"
#include "service/server/snapshot.h"
#include "service/server/vote_file.h"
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

  // Until SIGINT, SIGTERM or stop(). It calls `on_status` whenever status() is new.
  void run(const std::function<void()>& on_status = [] {});
  // From any thread.
  void stop() { basics_.loop().stop(); }

  // These belong to the loop's thread.
  [[nodiscard]] EventLoop& loop() { return basics_.loop(); }
  [[nodiscard]] EncoderStatus status() const { return published_.get().status; }
  [[nodiscard]] bool has_relays() const { return !encoder_.children().empty(); }
  // It only passes them on.
  [[nodiscard]] RevocationKeeper& revocations() { return revocations_; }
  // Takes the voters and the other encoder from a plan, in which it has `slot`.
  void follow(const LecturePlan& plan, std::uint32_t slot);
  void follow(const RecordSwitch& told) { encoder_.set_record_switch(basics_.clock().now(), told); }

 private:
  struct Published {
    EncoderStatus status;
    std::uint64_t refused_datagrams = 0;
    SourceSight source;
  };

  void on_datagram(const Address& from, ByteView datagram);
  LectureKeeper::Hooks lecture_hooks();
  [[nodiscard]] std::vector<Address> peers() const;
  [[nodiscard]] std::vector<Address> dependants() const;
  // False while the core is still that of a lecture which has ended. It must then not be run.
  bool follow_plan(Instant now);
  // As for LectureLife.
  [[nodiscard]] Instant called_at() const {
    return source_->is_called() ? source_->presented_since() : kNever;
  }
  void judge_lecture(const EncoderStatus& status);
  EncoderHooks admin_hooks(const EncoderSettings& settings);
  // From the admin listener's thread.
  bool declare_peer_dead();
  // False if the datagram is something else.
  bool take_holder_seats(const Address& from, ByteView datagram);
  void keep_house(Instant now);

  ServerBasics basics_;
  FleetSocket fleet_;
  RevocationKeeper revocations_{{}, fleet_};
  LectureKeeper lecture_;
  LectureLife life_;
  bool is_core_stale_ = false;
  std::optional<SoundMeter> sound_;  // of a real input
  std::unique_ptr<Source> source_;
  AddressBook peer_;  // the other encoder, if any
  AddressBook replaced_;
  AddressBook own_name_;
  KeptFlag peer_may_have_lecture_;
  WitnessBook witnesses_;
  VoteFile vote_file_;
  Encoder encoder_;
  HeartbeatCollector heartbeats_;
  std::optional<EncoderCaptions> captions_;
  HolderTally holders_;
  Snapshot<Published> published_;
  AdminListener admin_;
};

}  // namespace holdfast::inline service
