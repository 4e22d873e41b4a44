#include "control/store/catalogue.h"

#include <numeric>
#include <stdexcept>
#include <utility>

#include "control/bulletin/merging.h"
#include "control/steering/recording_pauses.h"
#include "core/wire/lecture_id.h"

namespace holdfast::inline control {
namespace {

using std::to_string;

// One schema for SQLite and PostgreSQL. Times are seconds since 1970, and `state` is a BookedLecture::State.
constexpr std::array kSchema{
    "CREATE TABLE IF NOT EXISTS revisions (name TEXT PRIMARY KEY, revision BIGINT NOT NULL, content TEXT NOT "
    "NULL)",
    "INSERT INTO revisions VALUES ('format', 1, ''), ('bookings', 0, ''), ('bulletin', 0, '{}'), ('helm', 0, "
    "'') "
    "ON CONFLICT DO NOTHING",
    "CREATE TABLE IF NOT EXISTS streams (name TEXT PRIMARY KEY)",
    "CREATE TABLE IF NOT EXISTS bookings (id TEXT PRIMARY KEY, stream TEXT NOT NULL, title TEXT NOT NULL, "
    "starts_at BIGINT NOT NULL, ends_at BIGINT NOT NULL, state SMALLINT NOT NULL, class_size INTEGER NOT "
    "NULL, "
    "max_kbps INTEGER NOT NULL, site TEXT NOT NULL, input TEXT NOT NULL)",
    "CREATE TABLE IF NOT EXISTS changes (lecture TEXT PRIMARY KEY, changed_at BIGINT NOT NULL)",
    "CREATE TABLE IF NOT EXISTS orders (ordered TEXT PRIMARY KEY, stamps TEXT NOT NULL)",
    "CREATE TABLE IF NOT EXISTS requests (name TEXT PRIMARY KEY, made_at BIGINT NOT NULL, answer TEXT NOT "
    "NULL)",
    "CREATE INDEX IF NOT EXISTS requests_by_time ON requests (made_at)",
    "CREATE INDEX IF NOT EXISTS bookings_by_stream ON bookings (stream, starts_at, id)",
    "CREATE INDEX IF NOT EXISTS closed_bookings ON bookings (starts_at, id) WHERE state > 0",
    "CREATE INDEX IF NOT EXISTS bookings_by_start ON bookings (starts_at, id)"};
constexpr std::string_view kFormat = "2";
constexpr const char* kColumns =
    "id, stream, title, starts_at, ends_at, state, class_size, max_kbps, site, input, record, room";

std::string text_of(sys_seconds time) {
  return to_string(time.time_since_epoch().count());
}

Database::Row row_of(const BookedLecture& booking) {
  return {format_lecture_id(booking.id),
          booking.stream,
          booking.title,
          text_of(booking.from),
          text_of(booking.until),
          to_string(raw(booking.state)),
          to_string(booking.class_size),
          to_string(booking.max_kbps),
          booking.site,
          booking.input,
          booking.record ? "1" : "0",
          booking.room};
}

BookedLecture booking_of(const Database::Row& row) {
  const auto number = [&](std::size_t column) {
    return static_cast<std::uint32_t>(std::strtoul(row[column].c_str(), nullptr, 10));
  };
  const auto time = [&](std::size_t column) { return sys_seconds(std::chrono::seconds(number(column))); };
  return {LectureId{parse_hex_id(row[0]).value_or(0)},
          row[1],
          row[2],
          time(3),
          time(4),
          static_cast<BookedLecture::State>(number(5)),
          number(6),
          number(7),
          row[8],
          row[9],
          number(10) != 0,
          time(12),
          parse_orders(row[13]),
          row[11]};
}

// A copy has its newer columns last, and one of an earlier release lacks them.
BookedLecture booking_of_copy(Database::Row row) {
  row.resize(14);
  std::rotate(row.begin() + 11, row.end() - 1, row.end());
  return booking_of(row);
}

// Release 0.7.0 did not note who changed a booking. So of a changed one, a file turns no recording on, and
// changes nothing at all if it has opened.
void presume_orders(Database& database) {
  if (database.run("INSERT INTO revisions VALUES ('orders', 0, '') ON CONFLICT DO NOTHING RETURNING name", {})
          .empty())
    return;
  const Bulletin bulletin =
      read_bulletin(database.run("SELECT content FROM revisions WHERE name = 'bulletin'", {}).at(0).at(0));
  std::vector<Database::Row> rows;
  for (const Database::Row& row : database.run(
           "SELECT id, record, changed_at FROM changes JOIN bookings ON lecture = id WHERE state = 0", {})) {
    const sys_seconds at(std::chrono::seconds(std::stoll(row[2])));
    BookedLecture booking{.until = at};
    if (bulletin.lectures.contains(LectureId{parse_hex_id(row[0]).value_or(0)}))
      note_orders(at, {"room"}, {}, booking);
    if (row[1] == "0") booking.orders[Ordered::kRecord] = at;
    if (!booking.orders.empty()) rows.push_back({row[0], format_orders(booking.orders)});
  }
  database.insert("orders", std::move(rows), "ON CONFLICT DO NOTHING");
}

}  // namespace

Catalogue::Catalogue(const std::string& place) : database_(open_database(place)) {
  database_->set_up([](Database& database) {
    for (const char* statement : kSchema) database.run(statement, {});
    if (!database
             .run("UPDATE revisions SET revision = 2 WHERE name = 'format' AND revision = 1 RETURNING name",
                  {})
             .empty()) {
      database.run("ALTER TABLE bookings ADD COLUMN record SMALLINT NOT NULL DEFAULT 0", {});
    }
    if (database.run("SELECT revision FROM revisions WHERE name = 'format'", {}).at(0).at(0) != kFormat)
      throw std::runtime_error("control.database was written by a later release of Holdfast");
    presume_orders(database);
    RoomTable(database).create();
    CalendarTable(database).create();
    RevocationTable(database).create();
    RecordingOrderTable(database).create();
    StudentTables(database).create();
    ForumTables(database, {}).create();
    CopiedTables(database).create();
  });
}

std::vector<BookedLecture> Catalogue::select(const std::string& condition, const Database::Row& values) {
  const auto rows = database_->run(
      std::string("SELECT ") + kColumns +
          ", COALESCE(changed_at, 0), COALESCE(stamps, '') FROM bookings LEFT JOIN changes ON lecture = id "
          "LEFT JOIN orders ON ordered = id WHERE " +
          condition,
      values);
  std::vector<BookedLecture> bookings(rows.size());
  std::ranges::transform(rows, bookings.begin(), booking_of);
  return bookings;
}

void Catalogue::transact(const std::function<void()>& changes) {
  database_->transact([&] {
    // A repeat confirms what it finds, and PostgreSQL waits for a synchronous standby only after a write.
    database_->run("UPDATE revisions SET content = content WHERE name = 'format'", {});
    changes();
  });
}

void Catalogue::change_bookings(const std::function<void()>& statements) {
  database_->transact([&] {
    database_->run("UPDATE revisions SET revision = revision + 1 WHERE name = 'bookings'", {});
    statements();
  });
}

void Catalogue::store(std::span<const BookedLecture> bookings) {
  std::set<std::string> streams;
  std::vector<Database::Row> rows;
  std::vector<Database::Row> changes;
  std::vector<Database::Row> orders;
  for (const BookedLecture& booking : bookings) {
    streams.insert(booking.stream);
    rows.push_back(row_of(booking));
    if (booking.changed_at != sys_seconds{})
      changes.push_back({format_lecture_id(booking.id), text_of(booking.changed_at)});
    if (!booking.orders.empty())
      orders.push_back({format_lecture_id(booking.id), format_orders(booking.orders)});
  }
  database_->insert("orders", std::move(orders),
                    "ON CONFLICT (ordered) DO UPDATE SET stamps = excluded.stamps");
  database_->insert("changes", std::move(changes),
                    "ON CONFLICT (lecture) DO UPDATE SET changed_at = excluded.changed_at");
  database_->insert(std::string("bookings (") + kColumns + ')', std::move(rows),
                    "ON CONFLICT (id) DO UPDATE SET title = excluded.title, ends_at = excluded.ends_at, "
                    "class_size = excluded.class_size, max_kbps = excluded.max_kbps, site = excluded.site, "
                    "input = excluded.input, record = excluded.record, room = excluded.room");
  for (const std::string& stream : streams) note_stream(stream);
}

void Catalogue::note_stream(const std::string& name) {
  database_->run("INSERT INTO streams VALUES ($1) ON CONFLICT DO NOTHING", {name});
}

std::vector<BookingOutcome> Catalogue::book(sys_seconds now, const HeardHosts& hosts,
                                            std::span<const BookedLecture> bookings,
                                            const OmittedFields& omitted, Asker asker) {
  std::vector<BookingOutcome> outcomes(bookings.size());
  if (bookings.empty()) return outcomes;
  std::vector<std::size_t> order(bookings.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](std::size_t at) { return bookings[at].from; });
  const sys_seconds first = bookings[order.front()].from - 1h;
  const sys_seconds last = std::ranges::max_element(bookings, {}, &BookedLecture::until)->until + 1h;
  change_bookings([&] {
    std::vector<BookedLecture> known = during(now - 1h, now + 1h);
    std::erase_if(known, [&](const BookedLecture& each) { return each.until > first && each.from < last; });
    std::ranges::move(during(first, last), std::back_inserter(known));
    std::vector<std::string> streams;
    for (const Database::Row& row : database_->run("SELECT name FROM streams", {})) streams.push_back(row[0]);
    const Bulletin stored = bulletin();
    BookingDesk desk(now, hosts, stored, known, streams, rooms());
    std::map<LectureId, std::size_t> last_change;
    for (const std::size_t at : order) {
      outcomes[at] = desk.book(bookings[at], omitted, asker);
      if (outcomes[at].is_of_a_past_course) note_stream(bookings[at].stream);
      if (outcomes[at].is_change) last_change[outcomes[at].booking.id] = at;
    }
    std::vector<BookedLecture> changed;
    for (const auto& [id, at] : last_change) changed.push_back(outcomes[at].booking);
    store(changed);
    RoomTable(*database_).take(desk.rooms());
    publish_switches(now, stored, changed);
  });
  return outcomes;
}

// A pause counts from when it was confirmed, even if no control host steers just then.
void Catalogue::publish_switches(sys_seconds now, const Bulletin& stored,
                                 std::span<const BookedLecture> changed) {
  Bulletin next = stored;
  for (const BookedLecture& booking : changed) {
    const auto open = next.lectures.find(booking.id);
    if (open != next.lectures.end() &&
        std::exchange(open->second.booking.record, booking.record) != booking.record)
      open->second.booking.changed_at = booking.changed_at;
  }
  if (next.lectures == stored.lectures) return;
  note_pauses(now, stored, next);
  ++next.revision;
  next.made_at = now;
  // If another has published meanwhile, steering lists it.
  replace_bulletin(stored.revision, next);
}

void Catalogue::raise_state(LectureId id, BookedLecture::State state) {
  database_->run("UPDATE bookings SET state = $2 WHERE id = $1 AND state < $2",
                 {format_lecture_id(id), to_string(raw(state))});
}

std::optional<BookedLecture> Catalogue::advance(LectureId id, BookedLecture::State state) {
  change_bookings([&] { raise_state(id, state); });
  return find(id);
}

void Catalogue::withdraw(sys_seconds now, BookedLecture booking) {
  booking.orders[Ordered::kWithdrawal] = booking.changed_at = stamp_of_change(now, booking);
  change_bookings([&] {
    store({&booking, 1});
    raise_state(booking.id, BookedLecture::State::kRemoved);
  });
}

BookedLecture Catalogue::start_early(sys_seconds now, BookedLecture booking, Ordered order) {
  if (now >= booking.from || booking.orders.contains(order)) return booking;
  booking.changed_at = stamp_of_change(now, booking);
  booking.orders[order] = now;
  change_bookings([&] {
    if (order == Ordered::kEarlyStart && !booking.room.empty()) {
      for (const BookedLecture& other : during(now, booking.from)) {
        if (const std::string clash = clash_of_rooms(now, booking, other); !clash.empty())
          throw RoomIsTaken(clash + "; end that lecture first");
      }
    }
    store({&booking, 1});
  });
  return booking;
}

void Catalogue::take_rooms(const CampusRooms& rooms) {
  change_bookings([&] { RoomTable(*database_).take(rooms); });
}

std::optional<BookedLecture> Catalogue::find(LectureId id) {
  const std::vector<BookedLecture> found = select("id = $1", {format_lecture_id(id)});
  return found.empty() ? std::nullopt : std::optional(found.front());
}

bool Catalogue::has_stream(const std::string& name) {
  return !database_->run("SELECT name FROM streams WHERE name = $1", {name}).empty();
}

std::vector<BookedLecture> Catalogue::list(const Selection& selection) {
  const BookedLecture after =
      find(selection.after).value_or(BookedLecture{.from = selection.ends_after - kLongestLecture});
  return select(std::string(selection.stream.empty() ? "$5 = ''" : "stream = $5") +
                    " AND (starts_at, id) > ($1, $2) AND starts_at < $3 AND ends_at > $4 AND state < $6 "
                    "ORDER BY starts_at, id LIMIT $7",
                {text_of(after.from), format_lecture_id(after.id), text_of(selection.starts_before),
                 text_of(selection.ends_after), selection.stream, selection.has_removed ? "3" : "2",
                 to_string(selection.most)});
}

std::vector<BookedLecture> Catalogue::during(sys_seconds from, sys_seconds until) {
  return select("starts_at > $1 AND starts_at < $2 AND ends_at > $3",
                {text_of(from - kLongestLecture), text_of(until), text_of(from)});
}

sys_seconds Catalogue::first_unused_start() {
  sys_seconds first(1s);
  const auto last = "starts_at >= (SELECT max(starts_at) FROM bookings) - " + to_string(kLongestLecture / 1s);
  for (const BookedLecture& booking : select(last, {})) first = std::max(first, start_by_id(booking.id) + 1s);
  return first;
}

std::vector<BookedLecture> Catalogue::to_steer(sys_seconds now) {
  const sys_seconds last = now + kChangeOfLectures + kLongestLecture;
  std::vector<BookedLecture> bookings = during(now - kEndListedFor, last);
  std::ranges::move(select("starts_at >= $1 AND state > 0 ORDER BY starts_at, id LIMIT $2",
                           {text_of(last), to_string(kMaxClosedLectures)}),
                    std::back_inserter(bookings));
  return bookings;
}

std::string Catalogue::once(sys_seconds now, const std::string& request,
                            const std::function<std::string()>& change) {
  std::string answer;
  transact([&] {
    const auto known = database_->run("SELECT answer FROM requests WHERE name = $1", {request});
    answer = known.empty() ? change() : known[0][0];
    if (!known.empty()) return;
    database_->run("DELETE FROM requests WHERE made_at < $1", {text_of(now - 1h)});
    database_->run("INSERT INTO requests VALUES ($1, $2, $3)", {request, text_of(now), answer});
  });
  return answer;
}

Catalogue::Revisions Catalogue::revisions() {
  std::map<std::string, std::uint64_t> stored;
  for (const Database::Row& row :
       database_->run("SELECT name, CAST(revision AS TEXT) FROM revisions UNION ALL SELECT 'hears', content "
                      "FROM revisions WHERE name = 'helm'",
                      {}))
    stored[row[0]] = std::strtoull(row[1].c_str(), nullptr, 10);
  return {stored["bookings"], stored["bulletin"], stored["helm"], stored["revocations"], stored["hears"]};
}

Bulletin Catalogue::bulletin() try {
  Bulletin stored =
      read_bulletin(database_->run("SELECT content FROM revisions WHERE name = 'bulletin'", {}).at(0).at(0));
  if (!stored.pauses.empty()) return stored;
  for (const auto& row :
       database_->run("SELECT content FROM revisions WHERE name = 'pauses' AND revision < $1",
                      {to_string(stored.revision)}))
    stored.pauses = read_bulletin(row[0]).pauses;
  return stored;
} catch (const std::logic_error& error) {
  throw std::runtime_error(std::string("the bulletin in control.database is damaged: ") + error.what());
}

bool Catalogue::replace(const std::string& name, std::uint64_t seen, std::uint64_t revision,
                        const std::string& content) {
  const auto changed = database_->run(
      "UPDATE revisions SET revision = $3, content = $4 WHERE name = $1 AND revision = $2 RETURNING name",
      {name, to_string(seen), to_string(revision), content});
  return !changed.empty();
}

// A control host of release 0.6.0 that shares the database stores bulletins with no pauses, and nothing else
// has those. So they get a row of their own too.
bool Catalogue::replace_bulletin(std::uint64_t seen, const Bulletin& next) {
  if (!replace("bulletin", seen, next.revision, write_bulletin(next))) return false;
  database_->run(
      "INSERT INTO revisions VALUES ('pauses', $1, $2) ON CONFLICT (name) "
      "DO UPDATE SET revision = excluded.revision, content = excluded.content",
      {to_string(next.revision), write_bulletin({.pauses = next.pauses})});
  return true;
}

bool Catalogue::publish(std::uint64_t seen, const Bulletin& next) {
  bool is_stored = false;
  transact([&] {
    const Bulletin last = bulletin();
    is_stored = replace_bulletin(seen, next);
    std::set<LectureId> ended;
    for (const auto& [id, listed_until] : next.ended) {
      if (!last.ended.contains(id)) ended.insert(id);
    }
    for (const auto& [id, lecture] : last.lectures) {
      if (!next.lectures.contains(id)) ended.insert(id);
    }
    if (!is_stored || ended.empty()) return;
    change_bookings([&] {
      for (const LectureId id : ended) raise_state(id, BookedLecture::State::kEnded);
    });
  });
  return is_stored;
}

bool Catalogue::raise_helm(std::uint64_t seen, std::size_t hosts_heard) {
  return replace("helm", seen, seen + 1, to_string(hosts_heard));
}

void Catalogue::take_newer(std::span<const BookedLecture> copies) {
  for (const BookedLecture& copy : copies) {
    const std::optional<BookedLecture> own = find(copy.id);
    BookedLecture both = copy;
    if (own) both = own->changed_at == sys_seconds{} ? reconciled(copy, *own) : reconciled(*own, copy);
    if (both != own) store({&both, 1});
    raise_state(copy.id, copy.state);
  }
}

void Catalogue::take_rows(std::span<const CopiedRow> rows) {
  std::map<std::string, std::vector<Database::Row>> tables;
  for (const CopiedRow& row : rows) tables[row.at(0)].emplace_back(row.begin() + 1, row.end());
  database_->transact([&] {
    for (const Database::Row& row : tables["streams"]) note_stream(row[0]);
    std::vector<BookedLecture> bookings;
    std::ranges::transform(tables["bookings"], std::back_inserter(bookings), booking_of_copy);
    if (!bookings.empty()) change_bookings([&] { take_newer(bookings); });
    if (!tables["rooms"].empty()) change_bookings([&] { RoomTable(*database_).take_rows(tables["rooms"]); });
    calendars().take_rows(tables["origins"]);
    revocations().take_rows(tables["revocations"]);
    recording_orders().take_rows(tables["recording_orders"]);
    students().take_rows(tables["courses"], tables["students"], tables["stays"]);
    forums().take_rows(tables["forum_topics"], tables["forum_votes"]);
  });
}

bool Catalogue::catch_up(const Bulletin& theirs) {
  revocations().take_back(theirs.revocations);
  bool is_taken = false;
  change_bookings([&] {
    Bulletin own = bulletin();
    // A control host of release 0.7.0 that shares the database lists no orders, and may have given later
    // ones.
    for (auto& [id, lecture] : own.lectures) {
      if (lecture.booking.orders.empty()) lecture.booking.orders = find(id).value_or(BookedLecture{}).orders;
    }
    const Bulletin next = merged(own, theirs);
    RoomTable(*database_).take(theirs.rooms);
    is_taken = next.revision != own.revision;
    if (!is_taken) return;
    // Any other row may have a change that is newer than either bulletin.
    std::vector<BookedLecture> news;
    for (const auto& [id, lecture] : next.lectures) {
      if (!own.lectures.contains(id) || own.lectures.at(id).booking != lecture.booking)
        news.push_back(lecture.booking);
    }
    for (const auto& [id, booking] : next.closed) {
      if (!own.closed.contains(id) || own.closed.at(id) != booking) news.push_back(booking);
    }
    take_newer(news);
    for (const BookedLecture& booking : news) {
      // Only a removal makes way for another lecture of the same start.
      for (const BookedLecture& other :
           select("starts_at = $1 AND stream = $2", {text_of(booking.from), booking.stream})) {
        if (other.id < booking.id) raise_state(other.id, BookedLecture::State::kRemoved);
      }
    }
    publish(own.revision, next);
  });
  return is_taken;
}

sys_seconds Catalogue::creep_toward(sys_seconds now, std::chrono::seconds step) {
  const auto rows = database_->run("SELECT revision FROM revisions WHERE name = 'time'", {});
  sys_seconds time = rows.empty()
                         ? bulletin().made_at
                         : sys_seconds(std::chrono::seconds(std::strtoll(rows[0][0].c_str(), nullptr, 10)));
  time = time == sys_seconds{} ? now : std::clamp(now, time, time + step);
  database_->run(
      "INSERT INTO revisions VALUES ('time', $1, '') ON CONFLICT (name) DO UPDATE SET revision = "
      "excluded.revision",
      {text_of(time)});
  return std::min(time, now);
}

}  // namespace holdfast::inline control
