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
    "CREATE TABLE IF NOT EXISTS course_links (course TEXT PRIMARY KEY, linked_at BIGINT NOT NULL)",
    "CREATE TABLE IF NOT EXISTS students (id TEXT PRIMARY KEY, name TEXT NOT NULL, email TEXT NOT NULL, "
    "seen_at BIGINT NOT NULL)",
    "CREATE INDEX IF NOT EXISTS students_by_time ON students (seen_at)",
    "CREATE TABLE IF NOT EXISTS folded_students (student TEXT PRIMARY KEY, folded_id TEXT NOT NULL, "
    "folded_name TEXT NOT NULL, folded_email TEXT NOT NULL, folded_at BIGINT NOT NULL)",
    "CREATE INDEX IF NOT EXISTS folded_ids ON folded_students (folded_id)",
    "CREATE INDEX IF NOT EXISTS folded_names ON folded_students (folded_name)",
    "CREATE INDEX IF NOT EXISTS folded_emails ON folded_students (folded_email)",
    "CREATE TABLE IF NOT EXISTS stays (lecture TEXT NOT NULL, student TEXT NOT NULL, "
    "starts_at BIGINT NOT NULL, ends_at BIGINT NOT NULL, PRIMARY KEY (lecture, student, starts_at))",
    "CREATE INDEX IF NOT EXISTS stays_by_start ON stays (starts_at)"};
constexpr std::chrono::days kNameKeptFor{400};
constexpr std::chrono::days kForumKeptFor{30};
// Others wait for a step, which takes some tens of milliseconds.
constexpr std::size_t kRowsInAStep = 2000;
constexpr std::size_t kLecturesInAStep = 50;

std::string text_of(sys_seconds time) {
  return std::to_string(time.time_since_epoch().count());
}

sys_seconds time_of(const std::string& text) {
  return sys_seconds(std::chrono::seconds(std::strtoll(text.c_str(), nullptr, 10)));
}

// The second row of a nonce that has been used.
std::string with_errand(const NonceUse& use) {
  return use.nonce + ' ' + use.errand;
}

std::set<std::string> firsts_of(const std::vector<Database::Row>& rows) {
  std::set<std::string> firsts;
  for (const Database::Row& row : rows) firsts.insert(row[0]);
  return firsts;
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
  fold_the_rest();
}

void StudentTables::fold(const std::vector<Database::Row>& students) {
  std::vector<Database::Row> rows;
  for (const Database::Row& row : students)
    rows.push_back({row[0], folded(row[0]), folded(row[1]), folded(row[2]), row[3]});
  database_.insert("folded_students", std::move(rows),
                   "ON CONFLICT (student) DO UPDATE SET folded_name = excluded.folded_name, "
                   "folded_email = excluded.folded_email, folded_at = excluded.folded_at");
}

// What release 0.7.0 has written or deleted, before an upgrade or beside this one.
void StudentTables::fold_the_rest() {
  if (database_.run("SELECT count(*), sum(seen_at) FROM students", {}) ==
      database_.run("SELECT count(*), sum(folded_at) FROM folded_students", {}))
    return;
  database_.run("DELETE FROM folded_students WHERE NOT EXISTS (SELECT 1 FROM students WHERE id = student)",
                {});
  fold(
      database_.run("SELECT id, name, email, seen_at FROM students LEFT JOIN folded_students ON student = id "
                    "WHERE COALESCE(folded_at, -1) <> seen_at",
                    {}));
}

void StudentTables::note_sign_ins(sys_seconds now, const std::function<void()>& statements) {
  database_.transact_apart([&] {
    database_.run(
        "DELETE FROM nonces WHERE nonce IN (SELECT nonce FROM nonces WHERE expires_at < $1 ORDER BY "
        "expires_at "
        "LIMIT $2)",
        {text_of(now), std::to_string(kRowsInAStep)});
    statements();
  });
}

std::vector<bool> StudentTables::use_nonces(const std::vector<NonceUse>& uses, sys_seconds expires) {
  const auto add = [&](const std::set<std::string>& texts) {
    std::vector<Database::Row> rows;
    for (const std::string& text : texts) rows.push_back({text, text_of(expires)});
    return firsts_of(database_.insert("nonces", std::move(rows), "ON CONFLICT DO NOTHING RETURNING nonce"));
  };
  std::set<std::string> nonces;
  for (const NonceUse& use : uses) nonces.insert(use.nonce);
  std::set<std::string> unused = add(nonces);
  std::vector<bool> are_good;
  std::set<std::string> errands;
  std::vector<NonceUse> later_uses;
  for (const NonceUse& use : uses) {
    are_good.push_back(unused.erase(use.nonce) > 0);
    if (!are_good.back()) later_uses.push_back(use);
    if (are_good.back() && !use.errand.empty()) errands.insert(with_errand(use));
  }
  add(errands);
  const std::vector<NonceState> states = states_of(later_uses);
  for (std::size_t at = 0, later = 0; at < uses.size(); ++at)
    are_good[at] = are_good[at] || states[later++] == NonceState::kUsedOnItsErrand;
  return are_good;
}

std::vector<NonceState> StudentTables::states_of(const std::vector<NonceUse>& uses) {
  // The errands are read last, since a commit may come between two statements.
  Database::Row texts;
  std::ranges::transform(uses, std::back_inserter(texts), &NonceUse::nonce);
  std::ranges::transform(uses, std::back_inserter(texts), with_errand);
  const auto stored = firsts_of(database_.select_among("SELECT nonce FROM nonces WHERE nonce", {}, texts));
  std::vector<NonceState> states;
  for (const NonceUse& use : uses) {
    states.push_back(stored.contains(use.nonce) ? NonceState::kUsed : NonceState::kUnused);
    if (stored.contains(with_errand(use))) states.back() = NonceState::kUsedOnItsErrand;
  }
  return states;
}

void StudentTables::note_students(sys_seconds now, const std::vector<KnownStudent>& students) {
  std::map<std::string, KnownStudent> by_id;
  for (const auto& [id, name, email] : students) {
    KnownStudent& last = by_id[id];
    if (!name.empty()) last.name = name;
    if (!email.empty()) last.email = email;
  }
  std::vector<Database::Row> rows;
  for (const auto& [id, last] : by_id) rows.push_back({id, last.name, last.email, text_of(now)});
  database_.transact([&] {
    fold(database_.insert(
        "students", std::move(rows),
        "ON CONFLICT (id) DO UPDATE SET name = COALESCE(NULLIF(excluded.name, ''), students.name), "
        "email = COALESCE(NULLIF(excluded.email, ''), students.email), "
        "seen_at = excluded.seen_at RETURNING id, name, email, seen_at"));
  });
}

void StudentTables::note_course(const std::string& id, const std::string& title) {
  database_.run(
      "INSERT INTO courses VALUES ($1, $2, '') ON CONFLICT (id) DO UPDATE SET title = $2 "
      "WHERE courses.title <> $2",
      {id, title});
}

std::map<std::string, LaunchedCourse> StudentTables::launched_courses(const std::set<std::string>& ids) {
  std::map<std::string, LaunchedCourse> found;
  for (const Database::Row& row : database_.select_among(
           "SELECT id, title, stream, (SELECT ends_at FROM bookings WHERE bookings.stream = courses.stream "
           "AND "
           "starts_at > $1 AND ends_at > $2 AND state = 0 ORDER BY starts_at, bookings.id LIMIT 1) "
           "FROM courses WHERE id",
           {text_of(now_ - kLongestLecture), text_of(now_)}, {ids.begin(), ids.end()}))
    found[row[0]] = {{row[0], row[1], row[2]}, time_of(row[3])};
  return found;
}

PlatformCourse StudentTables::link_course(const std::string& id, const std::string& stream) {
  database_.run(
      "INSERT INTO course_links VALUES ($1, $2) ON CONFLICT (course) DO UPDATE SET linked_at = CASE WHEN "
      "course_links.linked_at < excluded.linked_at THEN excluded.linked_at ELSE course_links.linked_at + 1 "
      "END",
      {id, text_of(now_)});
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

std::vector<KnownStudent> StudentTables::find_students(const std::string& text, std::size_t most) {
  std::string pattern = "%";
  for (const char letter : folded(text)) {
    if (letter == '%' || letter == '_' || letter == '!') pattern += '!';
    pattern += letter;
  }
  // No index that both databases have finds a part of a text, so the database reads the folded names.
  std::vector<KnownStudent> found;
  for (const Database::Row& row : database_.run(
           "SELECT id, name, email FROM students WHERE id IN (SELECT student FROM folded_students WHERE "
           "folded_id || ' ' || folded_name || ' ' || folded_email LIKE $1 ESCAPE '!' AND folded_at >= $2) "
           "ORDER BY name, id LIMIT $3",
           {pattern + '%', text_of(now_ - kNameKeptFor), std::to_string(most)}))
    found.push_back({row[0], row[1], row[2]});
  return found;
}

std::vector<std::string> StudentTables::ids_behind(const std::vector<std::string>& texts) {
  constexpr std::size_t kTextsInAStatement = 100;
  std::string list = "($2";
  for (std::size_t place = 3; place <= kTextsInAStatement + 1; ++place) list += ", $" + std::to_string(place);
  list += ')';
  const std::string statement =
      "SELECT student FROM folded_students WHERE folded_at >= $1 AND (folded_id IN " + list +
      " OR folded_name IN " + list + " OR folded_email IN " + list + ')';
  std::set<std::string> ids;
  for (std::size_t first = 0; first < texts.size(); first += kTextsInAStatement) {
    Database::Row values{text_of(now_ - kNameKeptFor)};
    for (std::size_t at = first; at < first + kTextsInAStatement; ++at)
      values.push_back(folded(texts[std::min(at, texts.size() - 1)]));
    for (const Database::Row& row : database_.run(statement, values)) ids.insert(row[0]);
  }
  for (const std::string& text : texts) ids.erase(text);
  return {ids.begin(), ids.end()};
}

void StudentTables::add_stays(std::vector<Stay> stays) {
  join_stays(stays);
  std::vector<Database::Row> rows;
  for (const auto& [lecture, student, from, until] : stays)
    rows.push_back({format_lecture_id(lecture), student, text_of(from), text_of(until)});
  store_stays(std::move(rows));
}

void StudentTables::take_rows(const std::vector<Database::Row>& courses,
                              const std::vector<Database::Row>& students,
                              const std::vector<Database::Row>& stays) {
  for (const Database::Row& row : courses) {
    const auto own = database_.run(
        "SELECT title, stream, COALESCE(linked_at, 0) FROM courses LEFT JOIN course_links ON course = id "
        "WHERE id = $1",
        {row[0]});
    if (own.empty() || own[0][0].empty()) note_course(row[0], row[1]);
    // A link of release 0.7.0 has no time.
    if (own.empty() ||
        std::pair(time_of(own[0][2]), !own[0][1].empty()) < std::pair(time_of(row[3]), !row[2].empty()))
      StudentTables(database_, time_of(row[3])).link_course(row[0], row[2]);
  }
  for (const Database::Row& row : students) {
    const auto own = database_.run("SELECT seen_at, name, email FROM students WHERE id = $1", {row[0]});
    if (own.empty() || time_of(own[0][0]) <= time_of(row[3])) {
      note_student(time_of(row[3]), {row[0], row[1], row[2]});
    } else if (own[0][1].empty() || own[0][2].empty()) {
      note_student(time_of(own[0][0]),
                   {row[0], own[0][1].empty() ? row[1] : "", own[0][2].empty() ? row[2] : ""});
    }
  }
  store_stays(stays);
}

void StudentTables::store_stays(std::vector<Database::Row> rows) {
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

std::chrono::days StudentTables::forum_period() {
  const std::chrono::days period = attendance_period();
  return period.count() > 0 ? period : kForumKeptFor;
}

std::size_t StudentTables::forget_some_names(sys_seconds before) {
  const Database::Row values{text_of(before), std::to_string(kRowsInAStep)};
  const std::string oldest = " IN (SELECT id FROM students WHERE seen_at < $1 ORDER BY seen_at, id LIMIT $2)";
  database_.run("DELETE FROM folded_students WHERE student" + oldest, values);
  return database_.run("DELETE FROM students WHERE id" + oldest + " RETURNING 1", values).size();
}

std::size_t StudentTables::forget_some_stays(sys_seconds before, Database::Row& after) {
  std::size_t deleted = 0;
  for (std::size_t lectures = 0; deleted < kRowsInAStep && lectures < kLecturesInAStep; ++lectures) {
    const auto oldest = database_.run(
        "SELECT starts_at, lecture FROM stays WHERE starts_at >= $1 AND starts_at < $3 AND "
        "(starts_at > $1 OR lecture > $2) ORDER BY starts_at, lecture LIMIT 1",
        {after[0], after[1], text_of(before)});
    if (oldest.empty()) {
      after.clear();
      break;
    }
    const std::string& lecture = oldest[0][1];
    // By its last stay, since the first may be that of a relay with a wrong clock.
    const auto last = database_.run("SELECT max(starts_at + 0) FROM stays WHERE lecture = $1", {lecture});
    if (time_of(last[0][0]) >= before) {
      after = oldest[0];
      continue;
    }
    deleted += database_
                   .run(
                       "DELETE FROM stays WHERE lecture = $1 AND student IN (SELECT student FROM stays WHERE "
                       "lecture = $1 ORDER BY student LIMIT $2) RETURNING 1",
                       {lecture, std::to_string(kRowsInAStep)})
                   .size();
  }
  return deleted;
}

bool StudentTables::forget_expired(sys_seconds now, std::chrono::days keeps_attendance,
                                   const std::function<bool()>& goes_on) {
  if (keeps_attendance.count() > 0) {
    database_.run(
        "INSERT INTO revisions VALUES ('attendance_days', $1, '') ON CONFLICT (name) "
        "DO UPDATE SET revision = excluded.revision",
        {std::to_string(keeps_attendance.count())});
  }
  bool has_deleted = false;
  Database::Row after{"0", ""};
  std::size_t names = 0;
  do {
    database_.transact([&] {
      names = forget_some_names(now - kNameKeptFor);
      const std::chrono::days period = attendance_period();
      if (period.count() == 0) after.clear();
      if (names + (after.empty() ? 0 : forget_some_stays(now - period, after)) > 0) has_deleted = true;
    });
  } while ((names == kRowsInAStep || !after.empty()) && goes_on());
  return has_deleted;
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
