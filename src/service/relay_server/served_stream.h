#pragma once

#include "control/carriage/carriage.h"
#include "control/carriage/end_vote.h"
#include "core/host/host.h"
#include "service/relay_server/caption_port.h"
#include "service/relay_server/encoder_memory.h"
#include "service/relay_server/epilogue.h"
#include "service/relay_server/viewer_ports.h"
#include "service/server/address_book.h"
#include "service/server/call_file.h"
#include "service/server/lecture_keeper.h"
#include "service/server/server_basics.h"
#include "transport/srt/srt_splitter.h"

namespace holdfast::inline service {

// What the names of a relay's files begin with.
std::string name_on_disk(const RelaySettings& settings);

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

  // `settings` are those of this stream alone. On a campus they name its one lecture, and it shares the keys
  // of `sibling`.
  ServedStream(const RelaySettings& settings, const Server& server, const TicketVerifier* sibling = nullptr);

  void start(const std::string& contact, const Address& fleet_address);
  // On a campus, in place of what the config says of encoders and relays.
  void follow(const OpenLecture& lecture, const Bulletin& bulletin);
  // On a campus, by the timetable.
  CaptionDesk& caption_desk() { return router_->desk(); }
  // A reserve relay then carries the lecture, until it has had no viewer for a while.
  void on_viewer_opened(Instant now);
  void on_attached(Relay& relay);
  void on_detached(LectureId lecture);
  void on_datagram(const Address& from, ByteView datagram);
  // False if it is for the core.
  bool take_viewer_message(Instant now, ConnectionId connection, ByteView message);
  void on_visit_ended(const Visit& visit);
  // Returns when to call it again, on the machine's clock.
  Instant poll(Instant machine_now);
  void keep_house(Instant now, const std::string& contact, bool has_lapsed_certificate,
                  const EndVote::Time& time);
  void report_end(HostReport& report) const;
  // These three are as EndVote's.
  void take_end(sys_seconds until) { end_vote_.take_end(until); }
  void tell_end(const Address& relay) { end_vote_.tell(relay, keeper_); }
  [[nodiscard]] std::optional<sys_seconds> end() const { return end_vote_.end(); }

  [[nodiscard]] const std::string& name() const { return settings_.server.stream; }
  [[nodiscard]] std::shared_ptr<RequestRouter> router() const { return router_; }
  [[nodiscard]] std::vector<Address> encoders() const;
  [[nodiscard]] LectureId lecture() const { return keeper_.plan().id; }
  // Null unless the host carries the lecture.
  [[nodiscard]] Transcript* transcript() {
    return caption_port_ ? &caption_port_->captions().transcript() : nullptr;
  }
  // Of all its lectures so far.
  [[nodiscard]] std::uint64_t caption_lines();
  // Null unless it has just let go of a lecture that was recorded. That may outlive this.
  std::unique_ptr<Epilogue> take_epilogue() { return std::move(epilogue_); }

 private:
  [[nodiscard]] LecturePlan whole_plan(const std::vector<Address>& encoders) const;
  void follow_plan() { follow_plan(encoders_.addresses()); }
  void follow_plan(const std::vector<Address>& encoders);
  void begin_lecture(const std::vector<Address>& encoders);
  void let_relay_go();
  void tell_splitter();
  void end_if_run_out(Instant now, const RelayStatus& status, const EndVote::Time& time);
  void send_upward(const Address& to, ByteView message);
  // Its totals are of all its lectures so far.
  [[nodiscard]] RelayStatus status(Instant now) const;
  void publish_contacts(const RelayStatus& status);
  // In a hall, captions go by the lecture's first picture and its last.
  void follow_source(const RelayStatus& status);
  [[nodiscard]] bool is_between_lectures() const;
  void tell_of_holders(Instant now);
  // False if the datagram is something else.
  bool take_full_holders(ByteView datagram);
  [[nodiscard]] Instant now() const { return server_.basics.clock().now(); }

  Instant due_at_ = kLongAgo;  // any input makes it due
  // Its desk may outlive it.
  std::shared_ptr<std::atomic<bool>> has_posts_ = std::make_shared<std::atomic<bool>>();
  RelaySettings settings_;
  Server server_;
  std::shared_ptr<RequestRouter> router_;
  std::optional<Carriage> carriage_;  // on a campus
  EndVote end_vote_{server_.id};
  std::string contact_;
  AddressBook encoders_;
  EncoderMemory memory_;
  RecordingState recording_ = settings_.recorders.empty() ? RecordingState::kOff : RecordingState::kUnknown;
  AddressBook recorders_;  // with no campus, they learn of the lecture from the relays
  LectureKeeper keeper_;
  // These two are of the newest lecture, while the host carries it.
  Relay* relay_ = nullptr;
  std::optional<CaptionPort> caption_port_;
  Instant live_at_ = kLongAgo;
  std::optional<std::chrono::sys_seconds>
      last_picture_;  // of a lecture that has begun, and has no source now
  LectureId carried_{};
  std::unique_ptr<Epilogue> epilogue_;
  RelayStatus at_last_end_;
  std::uint64_t earlier_caption_lines_ = 0;
  std::optional<HeartbeatSender> heartbeats_;
  HolderRoll holders_;
  std::unique_ptr<CallFile> calls_;
  std::unique_ptr<SrtSplitter> splitter_;  // if the presenter calls this relay
};

}  // namespace holdfast::inline service
