#pragma once

#include "service/control_link/control_link.h"
#include "service/control_link/revocation_keeper.h"
#include "service/recorder/librarian.h"
#include "service/recorder/replay_desk.h"
#include "service/recorder/spool.h"
#include "service/server/fleet_socket.h"
#include "service/server/lecture_keeper.h"
#include "service/server/server_basics.h"
#include "transport/net/link_speed.h"

namespace holdfast::inline service {

// Records the lectures that the control service gives it, or with no campus each lecture of its fleet, and
// serves them. Its loop never waits for the disk. It takes over the process's signals.
class RecorderServer {
 public:
  // Gives the settings anew at SIGHUP, of which it takes [access] and the certificate.
  using Reload = std::function<RecorderSettings()>;

  // Listens at once, or throws with one line that names the cause. `program` is holdfast-encoder.
  RecorderServer(const RecorderSettings& settings, ServerClock& clock, const std::filesystem::path& program,
                 Reload reload);

  // Until SIGINT or SIGTERM.
  void run();

 private:
  // One lecture on its way to the disk.
  struct Tape {
    Tape(RecordingNote its_note, std::uint32_t recorder, ServerPort& fleet, const Library& library,
         Timekeeper& times);
    // For how long it goes on after the lecture's end, or the beginning of a pause.
    [[nodiscard]] Duration linger(Instant now) const;

    RecordingNote note;
    Pauses deletions;
    LecturePort port;
    Spool spool;
    Tap tap;
    Instant due_at = kLongAgo;
    Instant closes_at = kNever;
    Instant excused_at = kLongAgo;  // when it last had nothing to write
    Instant held_back_since = kNever;
    std::uint64_t dropped = 0;
    bool has_hole = false;
    bool has_unsealed = false;
    bool is_cut_short = false;  // it has left out what may have been public, for want of seals
  };

  HttpsIdentity serve(const Certificate& certificate);
  Timekeeper& times_of(LectureId lecture);
  Tape& tape_of(const RecordingNote& note);
  [[nodiscard]] std::vector<Address> relays_of(LectureId lecture) const;
  void strike_captions(LectureId lecture, std::span<const std::uint64_t> lines);
  void resume_ended(const std::function<bool(const RecordingNote&)>& is_wanted,
                    const std::vector<Address>& relays);
  void follow_bulletin(bool is_start = false);
  void skip_taken_ids();
  void follow_own_fleet(Instant now);
  void on_datagram(const Address& from, ByteView datagram);
  void keep_time(Instant now);
  void close_tapes(Instant now);
  // Whether it keeps that lecture. What is wrong goes into the report.
  static bool judge(Instant now, Tape& tape, HostReport& report);
  [[nodiscard]] double egress_mbps() const;
  void keep_house(Instant now);
  void publish_news();
  void publish_figures(std::size_t fed, std::size_t unfed);
  void start_side_threads(const std::filesystem::path& program, Reload reload);
  [[nodiscard]] HttpResponse answer_student(const HttpRequest& request) const;
  [[nodiscard]] HttpResponse answer_operator(const HttpRequest& request) const;

  RecorderSettings settings_;
  double link_mbps_ = default_egress_mbps();
  HostOffer offer_;
  ServerBasics basics_;
  std::shared_ptr<Library> library_;
  FleetSocket fleet_;
  RevocationKeeper revocations_{offer_.id, fleet_};
  std::map<LectureId, Timekeeper> times_;
  std::map<LectureId, Tape> tapes_;
  std::map<LectureId, Instant> fed_to_the_end_;
  std::optional<ControlLink> control_;
  bool has_heard_control_ = false;
  bool has_asked_for_orders_ = false;      // its disk may be from before a cut or a deletion
  bool has_all_orders_ = false;            // since control has told them, or every other recorder
  std::map<std::string, TwinPort> ports_;  // by address
  std::optional<LectureKeeper> keeper_;    // with no campus
  std::map<Address, Instant> callers_;     // the same: when each relay was last heard
  LectureId checked_lecture_{};            // the same: the last whose id it has found free
  Librarian::Report shelves_;
  std::string reading_fault_;
  std::uint32_t lone_recordings_ = 0;
  std::set<std::uint32_t> handed_over_with_;
  sys_seconds certificate_starts_;
  sys_seconds certificate_expires_;
  std::string fault_;
  std::uint64_t dropped_ = 0;
  std::uint64_t filled_ = 0;
  // For other threads.
  std::shared_ptr<Snapshot<RecorderNews>> news_ = std::make_shared<Snapshot<RecorderNews>>();
  Snapshot<std::shared_ptr<const Revocations>> revoked_;  // null while it may lack one
  Snapshot<std::vector<Figure>> figures_;
  Snapshot<std::set<LectureId>> kept_;  // those that it is fed and writes
  Snapshot<std::shared_ptr<const ReplayDesk>> desk_;
  std::shared_ptr<int> errands_ = std::make_shared<int>();  // each request that waits for the disk holds it
  std::optional<HttpServer> students_;
  std::optional<HttpServer> operators_;
  std::deque<SideThread> side_threads_;
};

}  // namespace holdfast::inline service
