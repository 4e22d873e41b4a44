#pragma once

#include "control/steering/booking_desk.h"
#include "control/store/revocation_table.h"
#include "control/store/student_tables.h"

namespace holdfast::inline control {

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
  };

  // By their starts, and then their ids.
  struct Selection {
    std::string stream;  // any, if it is empty
    sys_seconds ends_after;
    sys_seconds starts_before = sys_seconds::max();
    LectureId after{};  // the last of the page before
    std::size_t most = INT32_MAX;
  };

  // `place` is as for open_database(). It refuses the format of a later release.
  explicit Catalogue(const std::string& place);

  // They must be sound. All that are not refused are stored together.
  std::vector<BookingOutcome> book(sys_seconds now, const HeardHosts& hosts,
                                   std::span<const BookedLecture> bookings,
                                   const OmittedFields& omitted = {});
  // Nothing if there is no such booking. No state is ever taken back.
  std::optional<BookedLecture> advance(LectureId id, BookedLecture::State state);
  [[nodiscard]] std::optional<BookedLecture> find(LectureId id);
  [[nodiscard]] bool has_stream(const std::string& name);
  // None that is removed.
  [[nodiscard]] std::vector<BookedLecture> list(const Selection& selection);
  // All that overlap that time, in no order.
  [[nodiscard]] std::vector<BookedLecture> during(sys_seconds from, sys_seconds until);

  [[nodiscard]] Revisions revisions();
  [[nodiscard]] Bulletin bulletin();
  // These two are false, and change nothing, if the stored revision is no longer `seen`.
  bool publish(std::uint64_t seen, const Bulletin& bulletin);
  bool raise_helm(std::uint64_t seen);
  // Takes a bulletin that is newer than its own, as after a restore, with all that it says of bookings.
  // Of an older one it takes only the revocations.
  bool catch_up(const Bulletin& bulletin);

  [[nodiscard]] RevocationTable revocations() { return RevocationTable(*database_); }
  [[nodiscard]] StudentTables students() { return StudentTables(*database_); }

 private:
  std::vector<BookedLecture> select(const std::string& condition, const Database::Row& values);
  void change_bookings(const std::function<void()>& statements);
  void store(std::span<const BookedLecture> bookings);
  void raise_state(LectureId id, BookedLecture::State state);
  bool replace(const std::string& name, std::uint64_t seen, std::uint64_t revision,
               const std::string& content);

  std::unique_ptr<Database> database_;
};

}  // namespace holdfast::inline control
