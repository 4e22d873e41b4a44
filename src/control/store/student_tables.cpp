#include "control/store/student_tables.h"

#include <unicase.h>

#include <algorithm>
#include <set>

#include "core/wire/lecture_id.h"

namespace holdfast::inline control {
namespace {

constexpr std::array kStudentSchema{
    "CREATE TABLE IF NOT EXISTS nonces (nonce TEXT PRIMARY KEY, expires_at BIGINT NOT NULL)",
    "CREATE INDEX IF NOT EXISTS nonces_by_expiry ON nonces (expires_at)",
    "CREATE TABLE IF NOT EXISTS courses (id TEXT PRIMARY KEY, title TEXT NOT NULL, stream TEXT NOT NULL)",
    "CREATE TABLE IF NOT EXISTS students (id TEXT PRIMARY KEY, name TEXT NOT NULL, email TEXT NOT NULL, "
    "seen_at BIGINT NOT NULL)",
    "CREATE INDEX IF NOT EXISTS students_by_time ON students (seen_at)",
    "CREATE TABLE IF NOT EXISTS stays (lecture TEXT NOT NULL, student TEXT NOT NULL, "
    "starts_at BIGINT NOT NULL, ends_at BIGINT NOT NULL, PRIMARY KEY (lecture, student, starts_at))",
    "CREATE INDEX IF NOT EXISTS stays_by_start ON stays (starts_at)"};
constexpr std::chrono::days kNameKeptFor{400};

std::string text_of(sys_seconds time) {
  return std::to_string(time.time_since_epoch().count());
}

sys_seconds time_of(const std::string& text) {
  return sys_seconds(std::chrono::seconds(std::strtoll(text.c_str(), nullptr, 10)));
}

// Each database has its own idea of case, and SQLite's ends with ASCII.
std::string folded(const std::string& text) {
  std::size_t size = 0;
  const std::unique_ptr<std::uint8_t, void (*)(void*)> bytes(
      u8_casefold(reinterpret_cast<const std::uint8_t*>(text.data()), text.size(), nullptr, UNINORM_NFKC,
                  nullptr, &size),
      std::free);
  return bytes ? std::string(bytes.get(), bytes.get() + size) : text;
}

}  // namespace

void StudentTables::create() {
  for (const char* statement : kStudentSchema) database_.run(statement, {});
}

void StudentTables::note_sign_ins(sys_seconds now, const std::function<void()>& statements) {
  database_.transact([&] {
    database_.run("DELETE FROM nonces WHERE expires_at < $1", {text_of(now)});
    statements();
  });
}

bool StudentTables::use_nonce(const std::string& nonce, sys_seconds expires, const std::string& errand) {
  const auto add = [&](const std::string& text) {
    return !database_
                .run("INSERT INTO nonces VALUES ($1, $2) ON CONFLICT DO NOTHING RETURNING nonce",
                     {text, text_of(expires)})
                .empty();
  };
  if (errand.empty()) return add(nonce);
  const std::string use = nonce + ' ' + errand;
  return add(nonce) ? add(use) : !database_.run("SELECT nonce FROM nonces WHERE nonce = $1", {use}).empty();
}

std::vector<std::string> StudentTables::used_nonces() {
  std::vector<std::string> nonces;
  for (const Database::Row& row : database_.run("SELECT nonce FROM nonces", {})) nonces.push_back(row[0]);
  return nonces;
}

void StudentTables::note_student(sys_seconds now, const KnownStudent& student) {
  database_.insert(
      "students", {{student.id, student.name, student.email, text_of(now)}},
      "ON CONFLICT (id) DO UPDATE SET name = COALESCE(NULLIF(excluded.name, ''), students.name), "
      "email = COALESCE(NULLIF(excluded.email, ''), students.email), "
      "seen_at = excluded.seen_at");
}

std::string StudentTables::note_course(const std::string& id, const std::string& title) {
  const auto rows = database_.run(
      "INSERT INTO courses VALUES ($1, $2, '') ON CONFLICT (id) DO UPDATE SET title = $2 RETURNING stream",
      {id, title});
  return rows.at(0).at(0);
}

PlatformCourse StudentTables::link_course(const std::string& id, const std::string& stream) {
  const auto rows = database_.run(
      "INSERT INTO courses VALUES ($1, '', $2) ON CONFLICT (id) DO UPDATE SET stream = $2 RETURNING title",
      {id, stream});
  return {id, rows.at(0).at(0), stream};
}

std::vector<PlatformCourse> StudentTables::courses() {
  std::vector<PlatformCourse> all;
  for (const Database::Row& row :
       database_.run("SELECT id, title, stream FROM courses ORDER BY stream, id", {}))
    all.push_back({row[0], row[1], row[2]});
  return all;
}

std::vector<Database::Row> StudentTables::known_students(const std::string& order) {
  return database_.run("SELECT id, name, email FROM students WHERE seen_at >= $1 ORDER BY " + order,
                       {text_of(now_ - kNameKeptFor)});
}

std::vector<KnownStudent> StudentTables::find_students(const std::string& text, std::size_t most) {
  const std::string part = folded(text);
  std::vector<KnownStudent> found;
  for (const Database::Row& row : known_students("name, id")) {
    if (found.size() < most && folded(row[0] + ' ' + row[1] + ' ' + row[2]).find(part) != std::string::npos)
      found.push_back({row[0], row[1], row[2]});
  }
  return found;
}

std::vector<std::string> StudentTables::ids_behind(const std::vector<std::string>& texts) {
  const std::set<std::string> given(texts.begin(), texts.end());
  std::set<std::string> wanted;
  for (const std::string& text : texts) wanted.insert(folded(text));
  std::vector<std::string> ids;
  if (texts.empty()) return ids;
  for (const Database::Row& row : known_students("id")) {
    if (!given.contains(row[0]) &&
        std::ranges::any_of(row, [&](const std::string& cell) { return wanted.contains(folded(cell)); }))
      ids.push_back(row[0]);
  }
  return ids;
}

void StudentTables::add_stays(std::vector<Stay> stays) {
  join_stays(stays);
  std::vector<Database::Row> rows;
  for (const auto& [lecture, student, from, until] : stays)
    rows.push_back({format_lecture_id(lecture), student, text_of(from), text_of(until)});
  database_.transact([&] {
    database_.insert("stays", std::move(rows),
                     "ON CONFLICT (lecture, student, starts_at) DO UPDATE SET ends_at = excluded.ends_at "
                     "WHERE stays.ends_at < excluded.ends_at");
  });
}

std::chrono::days StudentTables::attendance_period() {
  const auto rows = database_.run("SELECT revision FROM revisions WHERE name = 'attendance_days'", {});
  return std::chrono::days(rows.empty() ? 0 : std::stoi(rows[0][0]));
}

void StudentTables::forget_expired(sys_seconds now, std::chrono::days keeps_attendance) {
  database_.run("DELETE FROM students WHERE seen_at < $1", {text_of(now - kNameKeptFor)});
  if (keeps_attendance.count() > 0) {
    database_.run(
        "INSERT INTO revisions VALUES ('attendance_days', $1, '') ON CONFLICT (name) "
        "DO UPDATE SET revision = excluded.revision",
        {std::to_string(keeps_attendance.count())});
  }
  if (const std::chrono::days period = attendance_period(); period.count() > 0) {
    // By its last stay, since the first may be that of a relay with a wrong clock.
    database_.run(
        "DELETE FROM stays WHERE lecture IN (SELECT lecture FROM stays WHERE lecture IN "
        "(SELECT lecture FROM stays WHERE starts_at < $1) GROUP BY lecture "
        "HAVING max(starts_at) < CAST($1 AS BIGINT))",
        {text_of(now - period)});
  }
}

std::string StudentTables::attendance(const BookedLecture& lecture) {
  std::vector<Stay> stays;
  std::map<std::string, std::string> names;
  for (const Database::Row& row :
       database_.run("SELECT student, starts_at, ends_at, name FROM stays LEFT JOIN students ON id = student "
                     "AND seen_at >= $2 WHERE lecture = $1",
                     {format_lecture_id(lecture.id), text_of(now_ - kNameKeptFor)})) {
    stays.push_back({lecture.id, row[0], time_of(row[1]), time_of(row[2])});
    names[row[0]] = row[3];
  }
  const std::chrono::days period = attendance_period();
  if (period.count() > 0 &&
      std::ranges::all_of(stays, [&](const Stay& stay) { return stay.from < now_ - period; }))
    stays.clear();
  return attendance_csv(lecture, std::move(stays), names);
}

}  // namespace holdfast::inline control
