#pragma once

#include "control/store/catalogue.h"
#include "service/control_server/board.h"

namespace holdfast::inline service {

// Keeps a control host's board up with the database, and stores what steering decides. Any number of control
// hosts may do so, since a bulletin is stored only over the one that it was made from. So that they do not
// undo each other's work when they hear different hosts, each holds back while another is seen to steer,
// unless that one hears fewer.
class Helm {
 public:
  Helm(const std::string& database, std::shared_ptr<Board> board, std::chrono::days keeps_attendance);

  // It waits for the database, and does not throw.
  void turn();

 private:
  void read(sys_seconds now, const Catalogue::Revisions& stored);
  Bulletin decide(sys_seconds now, const HeardHosts& hosts);
  void publish(sys_seconds now, const HeardHosts& hosts, Bulletin next);
  void steer_students(sys_seconds now, const HeardHosts& hosts, Bulletin& next);
  void lend_secret(sys_seconds now, const HeardHosts& hosts, Bulletin& next);
  bool take_helm(const Catalogue::Revisions& stored, const HeardHosts& hosts);

  std::string database_;
  Catalogue catalogue_;
  bool is_shared_;
  std::shared_ptr<Board> board_;
  std::chrono::days keeps_attendance_;
  CampusView view_;
  CampusRooms rooms_;
  std::vector<BookedLecture> bookings_;
  sys_seconds bookings_read_for_;
  std::uint64_t bookings_revision_ = 0;
  Revocations revocations_;
  std::uint64_t revocations_revision_ = 0;
  std::uint64_t helm_ = 0;
  Instant helm_raised_at_ = kLongAgo;
  Instant hears_more_since_ = kNever;
};

}  // namespace holdfast::inline service
