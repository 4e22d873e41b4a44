#include "control/store/catalogue.h"

#include "control/timetable/times.h"
#include "core/wire/lecture_id.h"

namespace holdfast::inline control {
namespace {

// In SQL that PostgreSQL takes too. Times are seconds since 1970, and `state` is a BookedLecture::State.
constexpr std::array kSchema{
    "CREATE TABLE IF NOT EXISTS lectures (id TEXT PRIMARY KEY, stream TEXT NOT NULL, title TEXT NOT NULL, "
    "starts_at BIGINT NOT NULL, ends_at BIGINT NOT NULL, always_on SMALLINT NOT NULL, state SMALLINT NOT "
    "NULL)",
    "CREATE INDEX IF NOT EXISTS lectures_by_end ON lectures (stream, ends_at)"};

std::string text_of(sys_seconds time) {
  return std::to_string(time.time_since_epoch().count());
}

sys_seconds time_of(const std::string& text) {
  return sys_seconds(std::chrono::seconds(std::stoll(text)));
}

}  // namespace

Catalogue::Catalogue(const std::string& path) : database_(path) {
  database_.transact([this] {
    for (const char* statement : kSchema) database_.run(statement);
  });
}

std::vector<BookedLecture> Catalogue::select(const std::string& condition, const Database::Row& values) {
  const std::scoped_lock lock(mutex_);
  std::vector<BookedLecture> bookings;
  for (const Database::Row& row : database_.run(
           "SELECT id, stream, title, starts_at, ends_at, always_on, state FROM lectures WHERE " + condition,
           values)) {
    bookings.push_back({LectureId{parse_hex_id(row[0]).value()}, row[1], row[2], time_of(row[3]),
                        time_of(row[4]), row[5] == "1",
                        static_cast<BookedLecture::State>(std::stoi(row[6]))});
  }
  return bookings;
}

BookedLecture Catalogue::add(sys_seconds now, BookedLecture booking, LectureId current) {
  require_sound(booking);
  const std::scoped_lock lock(mutex_);
  database_.transact([&] {
    const std::string always_on = booking.is_always_on ? "1" : "0";
    const Database::Row slot{booking.stream, text_of(booking.from), text_of(booking.until)};
    for (const BookedLecture& same :
         select("stream = $1 AND starts_at = $2 AND ends_at = $3 AND state < 2", slot)) {
      booking.id = same.id;
      booking.state = same.state;
      database_.run("UPDATE lectures SET title = $2, always_on = $3 WHERE id = $1",
                    {format_lecture_id(same.id), booking.title, always_on});
    }
    if (booking.id != LectureId{}) return;
    if (booking.until <= now) throw BookingConflict("that time has passed");
    for (const BookedLecture& other :
         select("stream = $1 AND ends_at > $2 AND starts_at < $3 AND state = 0", slot)) {
      if (other.id < current) continue;
      throw BookingConflict(booking.stream + " has lecture " + format_lecture_id(other.id) + " from " +
                            format_time(other.from) + " until " + format_time(other.until));
    }
    booking.id = std::max(lecture_id_at(booking.stream, std::max(booking.from, now)), next_lecture(current));
    while (find(booking.id)) booking.id = next_lecture(booking.id);
    if (booking.id >= lecture_id_at(booking.stream, booking.until))
      throw BookingConflict("a later lecture of " + booking.stream + " has been opened already");
    database_.run(
        "INSERT INTO lectures VALUES ($1, $2, $3, $4, $5, $6, 0)",
        {format_lecture_id(booking.id), booking.stream, booking.title, slot[1], slot[2], always_on});
  });
  return booking;
}

std::optional<BookedLecture> Catalogue::advance(LectureId id, BookedLecture::State state) {
  const std::scoped_lock lock(mutex_);
  database_.run("UPDATE lectures SET state = $2 WHERE id = $1 AND state < $2",
                {format_lecture_id(id), std::to_string(raw(state))});
  return find(id);
}

std::optional<BookedLecture> Catalogue::find(LectureId id) {
  const std::vector<BookedLecture> found = select("id = $1", {format_lecture_id(id)});
  return found.empty() ? std::nullopt : std::optional(found.front());
}

std::vector<BookedLecture> Catalogue::list(const std::string& stream, sys_seconds since) {
  return select("($1 = '' OR stream = $1) AND ends_at > $2 AND state < 2 ORDER BY starts_at, stream",
                {stream, text_of(since)});
}

std::vector<BookedLecture> Catalogue::from(sys_seconds now, const LecturePlan& plan) {
  std::vector<BookedLecture> bookings =
      select("stream = $1 AND ends_at > $2 AND state = 0 AND id > $3 ORDER BY ends_at LIMIT 1",
             {plan.stream, text_of(now), format_lecture_id(plan.id)});
  if (const std::optional<BookedLecture> own = find(plan.id)) bookings.insert(bookings.begin(), *own);
  return bookings;
}

}  // namespace holdfast::inline control
