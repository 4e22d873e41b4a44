#pragma once

#include <map>

#include "control/bulletin/host_report.h"
#include "control/bulletin/revocations.h"
#include "control/timetable/booking.h"
#include "core/base/take.h"
#include "core/wire/lecture_plan.h"

namespace holdfast::inline control {

inline constexpr std::size_t kMaxOpenLectures = 2000;
inline constexpr std::size_t kMaxClosedLectures = 1000;
// So long after a lecture's start, Bulletin::has_ended() can tell from the id.
inline constexpr std::chrono::hours kEndListedFor = kLongestLecture + 1h;
inline constexpr std::size_t kMaxBulletinBytes = std::size_t{8} << 20;

// A lecture from shortly before its hour until its end.
struct OpenLecture {
  BookedLecture booking;
  // Its revision is that of the bulletin which last changed it.
  LecturePlan plan;
  std::vector<std::uint32_t> agents;         // of each of the plan's encoders
  std::vector<Address> replaced;             // by each of them, if any
  std::vector<std::uint32_t> former_agents;  // those that may still run an encoder which it has given up
  // The revisions that named the plan's voters, and that found every encoder to know of them.
  std::uint64_t voters_named_at = 0;
  std::uint64_t voters_known_at = 0;
  // Since its voters last changed, the first round in which an encoder could catch up from them alone.
  std::uint32_t unpaired_round = 0;
  std::vector<std::uint32_t> recorders;
  std::uint32_t playout_ms = 0;        // zero for the usual delay
  bool is_unrecorded = false;          // it asks to be recorded, and none of its recorders keeps it
  std::uint64_t input_changed_at = 0;  // a revision
  std::uint64_t made_longer_at = 0;    // likewise
  std::uint64_t switching_since = 0;   // likewise, until both encoders have its recording's last switch
  Take take{};                         // while it is recorded
  std::uint32_t pause_turns = 0;       // as in PresenterPause

  friend bool operator==(const OpenLecture&, const OpenLecture&) = default;

  // Until it is, no host does anything for it.
  [[nodiscard]] bool is_placed() const { return !plan.relays.empty() && !plan.encoders.empty(); }
  // It is recorded, or may still be.
  [[nodiscard]] bool is_lit() const { return booking.record || switching_since != 0; }
  // In a pause it is a number between the takes. A booking's stamp rises with each change, and through a
  // restore.
  [[nodiscard]] Take current_take() const {
    const auto stamp = static_cast<std::uint32_t>(booking.changed_at.time_since_epoch().count());
    return booking.record && take != Take{} ? take : Take{stamp + raw(Take::kLowest)};
  }
};

// A time for which a lecture's recording was turned off.
struct RecordingPause {
  std::uint64_t revision = 0;  // of the bulletin that first had it
  sys_seconds from;            // zero if the lecture opened so
  sys_seconds until;           // zero while it is off
  bool began_earlier = false;  // at some time before `from`, under release 0.6.0
  bool was_lost = false;       // by a restored control service, which may have denied it to a recorder

  friend bool operator==(const RecordingPause&, const RecordingPause&) = default;
};

// How late one output of a room's encoder is. A call that has begun since it was on time cannot measure that.
struct RoomQueue {
  bool is_backup = false;
  std::uint32_t late_s = 0;
  std::uint64_t on_time_ms = 0;  // as in a RoomCall
  sys_seconds unheard_from;      // zero while that output has a call
  StampTime stamp;               // as in a RoomCall. It shows a queue that control has not heard of.

  friend bool operator==(const RoomQueue&, const RoomQueue&) = default;
};

struct ListedHost {
  HostOffer offer;
  bool is_retired = false;         // its lectures move away, and it gets no more
  std::uint32_t kept_percent = 0;  // of a relay, for classes that are yet to come

  friend bool operator==(const ListedHost&, const ListedHost&) = default;
};

// All that control has decided and that still matters. Every host gets the whole of it under one signature,
// and only ever gives it up for one of a higher revision. A lecture that it no longer has is over.
struct Bulletin {
  std::uint64_t revision = 0;
  sys_seconds made_at;
  std::map<HostId, ListedHost> hosts;
  std::map<LectureId, OpenLecture> lectures;  // at most one of a stream
  // Those that were open, each until that time, so that an old copy of the catalogue brings none back.
  std::map<LectureId, sys_seconds> ended;
  // Those that are over before their booked end, or without having opened. Of too many, the nearest.
  std::map<LectureId, BookedLecture> closed;
  sys_seconds ends_listed_from;  // see horizon()
  Revocations revocations;
  bool takes_attendance = false;
  // Also for a while after the end, for a recorder that was cut off and went on.
  std::map<LectureId, std::vector<RecordingPause>> pauses;
  // The last life of each retired host that is listed no more, since it may only have been silent.
  std::map<HostId, std::uint64_t> retired_lives;
  // Of a campus with no control.input_secret: zero until its pool and ingest hosts all borrow one from
  // control. Lectures of earlier starts keep the keys that have been handed out.
  sys_seconds secret_lent_from;
  CampusRooms rooms;
  std::map<RoomId, std::vector<RoomQueue>> room_queues;

  friend bool operator==(const Bulletin&, const Bulletin&) = default;

  // A lecture whose id is of an earlier time is open or over. The end of any other is listed.
  [[nodiscard]] sys_seconds horizon() const;
  // False for one that is open, or is yet to be.
  [[nodiscard]] bool has_ended(LectureId id) const;
  [[nodiscard]] bool has_lent_secret(LectureId id) const {
    return secret_lent_from != sys_seconds{} && start_by_id(id) >= secret_lent_from;
  }
  // It is over, and never opened.
  [[nodiscard]] bool was_cancelled(LectureId id) const { return closed.contains(id) && !ended.contains(id); }
  void end(sys_seconds now, LectureId id);
  [[nodiscard]] std::size_t lectures_on(HostId host) const;
  // A host marks what it reads from its disk, which may be an old one, until control has answered it.
  void set_recalled(bool is_recalled);
};

// Where a presenter's page may send, each as SCHEME://HOST:PORT.
std::vector<std::string> page_entrances(const Bulletin& bulletin);
// The fleet ports of all relays but that host.
std::vector<Address> relays_beside(HostId own, const Bulletin& bulletin);

// As JSON, whose readers pass over what they do not know.
std::string write_bulletin(const Bulletin& bulletin);
// Throws std::invalid_argument with the cause.
Bulletin read_bulletin(std::string_view json);

}  // namespace holdfast::inline control
