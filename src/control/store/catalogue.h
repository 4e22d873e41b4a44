#pragma once

#include <mutex>
#include <stdexcept>

#include "control/store/database.h"
#include "control/timetable/booking.h"

namespace holdfast::inline control {

// A booking is sound, but the timetable has no room for it.
class BookingConflict : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Every lecture that was ever booked. No row is deleted, so no id is used twice. Thread-safe.
class Catalogue {
 public:
  explicit Catalogue(const std::string& path);

  // Gives it an id above `current`, the stream's lecture. If the stream has a booking for those very times,
  // that one is updated instead, so a timetable can be read again.
  BookedLecture add(sys_seconds now, BookedLecture booking, LectureId current);
  // Nothing if there is no such booking. No state is ever taken back.
  std::optional<BookedLecture> advance(LectureId id, BookedLecture::State state);

  [[nodiscard]] std::optional<BookedLecture> find(LectureId id);
  // Those not removed that last beyond `since`, by their starts. An empty `stream` is any.
  [[nodiscard]] std::vector<BookedLecture> list(const std::string& stream, sys_seconds since);
  // The booking of that id, if any, and the first later one of its stream that is not over.
  [[nodiscard]] std::vector<BookedLecture> from(sys_seconds now, const LecturePlan& plan);

 private:
  std::vector<BookedLecture> select(const std::string& condition, const Database::Row& values);

  std::recursive_mutex mutex_;
  Database database_;
};

}  // namespace holdfast::inline control
