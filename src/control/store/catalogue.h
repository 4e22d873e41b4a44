#pragma once

#include "control/steering/booking_desk.h"
#include "control/store/calendar_table.h"
#include "control/store/copied_tables.h"
#include "control/store/forum_tables.h"
#include "control/store/recording_order_table.h"
#include "control/store/revocation_table.h"
#include "control/store/room_table.h"
#include "control/store/student_tables.h"

namespace holdfast::inline control {

struct RoomIsTaken : std::invalid_argument {
  using std::invalid_argument::invalid_argument;
};

// Every lecture that was ever booked, and the newest bulletin. No booking is deleted, so no id is used twice.
// Any number of these, on any hosts, may share a database, and each belongs to one thread at a time. Every
// method throws std::runtime_error if the database fails.
class Catalogue {
 public:
  // Each rises with every change of what it names.
  struct Revisions {
    std::uint64_t bookings = 0;
    std::uint64_t bulletin = 0;
    std::uint64_t helm = 0;  // the control host that steers keeps raising it
    std::uint64_t revocations = 0;
    std::size_t helm_hears = 0;  // so many hosts, when it was last raised
  };

  // By their starts, and then their ids.
  struct Selection {
    std::string stream;  // any, if it is empty
    sys_seconds ends_after;
    sys_seconds starts_before = sys_seconds::max();
    LectureId after{};  // the last of the page before
    std::size_t most = INT32_MAX;
    bool has_removed = false;
  };

  // `place` is as for open_database(). It refuses the format of a later release.
  explicit Catalogue(const std::string& place);

  // They must be sound. All that are not refused are stored together.
  std::vector<BookingOutcome> book(sys_seconds now, const HeardHosts& hosts,
                                   std::span<const BookedLecture> bookings, const OmittedFields& omitted = {},
                                   Asker asker = Asker::kOrder);
  // Nothing if there is no such booking. No state is ever taken back.
  std::optional<BookedLecture> advance(LectureId id, BookedLecture::State state);
  // Removes it for its calendar.
  void withdraw(sys_seconds now, BookedLecture booking);
  // `order` is one of the two early starts. Throws RoomIsTaken.
  BookedLecture start_early(sys_seconds now, BookedLecture booking, Ordered order);
  [[nodiscard]] std::optional<BookedLecture> find(LectureId id);
  [[nodiscard]] bool has_stream(const std::string& name);
  // None that is removed.
  [[nodiscard]] std::vector<BookedLecture> list(const Selection& selection);
  // All that overlap that time, in no order.
  [[nodiscard]] std::vector<BookedLecture> during(sys_seconds from, sys_seconds until);
  // No lecture that was ever booked has an id of this time or a later one.
  [[nodiscard]] sys_seconds first_unused_start();
  [[nodiscard]] CampusRooms rooms() { return RoomTable(*database_).all(); }
  // It counts as a change of the bookings.
  void take_rooms(const CampusRooms& rooms);
  // All that steer() needs.
  [[nodiscard]] std::vector<BookedLecture> to_steer(sys_seconds now);

  // Nothing else changes the catalogue meanwhile, and all of the changes are stored or none.
  void transact(const std::function<void()>& changes);
  void await_standby() { database_->await_standby(); }
  // Gives the answer of `change`, or the same again if a request of that name has made it within an hour.
  std::string once(sys_seconds now, const std::string& request, const std::function<std::string()>& change);
  [[nodiscard]] Revisions revisions();
  [[nodiscard]] Bulletin bulletin();
  // These two are false, and change nothing, if the stored revision is no longer `seen`. The bookings of the
  // lectures that a bulletin ends are ended with it.
  bool publish(std::uint64_t seen, const Bulletin& next);
  bool raise_helm(std::uint64_t seen, std::size_t hosts_heard);
  // Takes all that a host's bulletin knows and it does not, as after a restore. False if that is at most
  // revocations.
  bool catch_up(const Bulletin& theirs);
  // Takes those rows of a copy that it lacks, or has an older state of.
  void take_rows(std::span<const CopiedRow> rows);
  // A time that follows `now`, but by at most `step` with each call. It begins at the bulletin's.
  sys_seconds creep_toward(sys_seconds now, std::chrono::seconds step);

  [[nodiscard]] CalendarTable calendars() { return CalendarTable(*database_); }
  [[nodiscard]] CopiedTables copied() { return CopiedTables(*database_); }
  [[nodiscard]] ForumTables forums(sys_seconds now = {}) { return {*database_, now}; }
  [[nodiscard]] RecordingOrderTable recording_orders() { return RecordingOrderTable(*database_); }
  [[nodiscard]] RevocationTable revocations() { return RevocationTable(*database_); }
  [[nodiscard]] StudentTables students(sys_seconds now = {}) { return StudentTables(*database_, now); }

 private:
  std::vector<BookedLecture> select(const std::string& condition, const Database::Row& values);
  void change_bookings(const std::function<void()>& statements);
  void store(std::span<const BookedLecture> bookings);
  void publish_switches(sys_seconds now, const Bulletin& stored, std::span<const BookedLecture> changed);
  void take_newer(std::span<const BookedLecture> copies);
  void note_stream(const std::string& name);
  void raise_state(LectureId id, BookedLecture::State state);
  bool replace_bulletin(std::uint64_t seen, const Bulletin& next);
  bool replace(const std::string& name, std::uint64_t seen, std::uint64_t revision,
               const std::string& content);

  std::unique_ptr<Database> database_;
};

}  // namespace holdfast::inline control
