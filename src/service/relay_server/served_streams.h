#pragma once

#include "core/relay/admission/ledger.h"
#include "service/control_link/bulletin_courier.h"
#include "service/control_link/revocation_keeper.h"
#include "service/relay_server/attendance_taker.h"
#include "service/relay_server/served_stream.h"
#include "service/relay_server/transcript_store.h"
#include "service/server/kept_text.h"

namespace holdfast::inline service {

// All that a relay server serves: the one stream of its config, or on a campus each lecture of the newest
// bulletin. It belongs to the loop's thread, but for its switchboard and verifier.
class ServedStreams {
 public:
  ServedStreams(const RelaySettings& settings, const ServedStream::Server& server);

  // An address that the fleet's socket must be able to reach, of the kind that is hardest to.
  [[nodiscard]] Address farthest_peer() const;
  void start(const std::string& contact, const Address& fleet_address);
  // Null if a campus has no such lecture. With no campus, the one stream turns away what is not its own.
  [[nodiscard]] ServedStream* find(LectureId lecture);
  void on_datagram(const Address& from, ByteView datagram);
  // Returns when to call it again, on the machine's clock.
  Instant poll(Instant machine_now);
  // The report need not have the relay's id, site or address, nor its lectures.
  void keep_house(Instant now, HostReport report, bool has_lapsed_certificate);
  void use_keys(const Keyring& keys);

  [[nodiscard]] Switchboard& switchboard() { return switchboard_; }
  [[nodiscard]] const TicketVerifier& verifier() const { return front_->verifier(); }
  // For the host.
  [[nodiscard]] std::shared_ptr<Ledger> ledger() const { return ledger_; }
  [[nodiscard]] std::uint64_t forum_news() const { return control_ ? control_->forum_news() : 0; }
  // Sums over the lectures.
  [[nodiscard]] std::vector<Figure> figures();

 private:
  void follow_own_name();
  void follow_bulletin();
  void connect_lines();
  void note_starts();
  void recall_ends();
  void keep_ends();
  void shut_out_revoked();
  void keep_seats_for_later(const HostOffer& offer);
  void keep_epilogues(Instant now);
  void take_attendance(Instant now);
  void keep_transcripts();
  ServedStream& serve(const LecturePlan& plan);

  RelaySettings settings_;
  ServedStream::Server server_;
  std::map<LectureId, ServedStream> streams_;
  std::map<LectureId, std::unique_ptr<Epilogue>> epilogues_;
  std::shared_ptr<RequestRouter> front_;
  Switchboard switchboard_;
  RevocationKeeper revocations_{host_of(server_.id), server_.driver};
  std::shared_ptr<Ledger> ledger_ = std::make_shared<Ledger>();
  Ledger::Account later_classes_{ledger_};
  std::uint64_t ended_caption_lines_ = 0;
  std::uint64_t ended_caption_refusals_ = 0;
  std::string contact_;
  Address fleet_address_;
  tl::expected<Address, std::string> own_address_;  // as other servers of a campus reach that
  std::optional<ControlLink> control_;
  std::optional<BulletinCourier> courier_;
  std::map<LectureId, sys_seconds> ends_;  // as EndVote's, until a bulletin has them
  std::optional<KeptText> ends_file_;      // with a state folder
  std::optional<AttendanceTaker> attendance_;
  Instant roll_call_at_ = kLongAgo;
  std::optional<TranscriptStore> transcripts_;  // with a state folder
  std::optional<SideThread> name_watch_;
};

}  // namespace holdfast::inline service
