#include "control/store/copied_tables.h"

#include <set>

namespace holdfast::inline control {
namespace {

struct CopiedTable {
  CopyPart part;
  std::string_view name;
  const char* columns;  // new ones go last
  const char* joins = "";

  // It ends with the row's number.
  [[nodiscard]] std::string query(const char* condition) const {
    const std::string table(name);
    return "SELECT '" + table + "', " + columns + ", " + table + ".rowid FROM " + table + ' ' + joins +
           " WHERE " + table + ".rowid " + condition;
  }
};

// Whoever writes a table that is joined here writes the first table's row too.
constexpr std::array<CopiedTable, 11> kTables{
    {{CopyPart::kTimetable, "streams", "name"},
     {CopyPart::kTimetable, "bookings",
      "id, stream, title, starts_at, ends_at, state, class_size, max_kbps, site, input, record, "
      "COALESCE(changed_at, 0), COALESCE(stamps, ''), room",
      "LEFT JOIN changes ON lecture = id LEFT JOIN orders ON ordered = id"},
     {CopyPart::kTimetable, "rooms", "id, name, keyed_at, delay_s, removed, changed_at"},
     {CopyPart::kTimetable, "origins", "lecture, feed, event, stream, due_at"},
     {CopyPart::kTimetable, "courses", "id, title, stream, COALESCE(linked_at, 0)",
      "LEFT JOIN course_links ON course = id"},
     {CopyPart::kTimetable, "revocations", "id, stamp, lapses_at, undone, kind, student, stream"},
     {CopyPart::kTimetable, "recording_orders", "given"},
     {CopyPart::kStudents, "students", "id, name, email, seen_at"},
     {CopyPart::kStudents, "stays", "lecture, student, starts_at, ends_at"},
     {CopyPart::kStudents, "forum_topics",
      "lecture, topic, state, student, words, choices, made_at, closed_at, shown_in, changed_in"},
     {CopyPart::kStudents, "forum_votes", "lecture, topic, student, choice, made_at, is_named"}}};

}  // namespace

void CopiedTables::create() {
  database_.run("CREATE TABLE IF NOT EXISTS copied (file TEXT PRIMARY KEY, bytes BIGINT NOT NULL)", {});
}

std::vector<CopiedRow> CopiedTables::rows(CopyPart part, const TouchedRows& touched) {
  std::vector<CopiedRow> rows;
  for (const CopiedTable& table : kTables) {
    const auto numbers = touched.find(table.name);
    if (table.part != part || numbers == touched.end()) continue;
    const std::string query = table.query("= $1");
    for (const std::int64_t number : numbers->second) {
      for (CopiedRow& row : database_.run(query, {std::to_string(number)}))
        rows.emplace_back(std::move(row)).pop_back();
    }
  }
  return rows;
}

bool CopiedTables::read_all(CopyPart part, const std::function<bool(std::span<const CopiedRow>)>& take) {
  for (const CopiedTable& table : kTables) {
    if (table.part != part) continue;
    const std::string query = table.query("> $1 ORDER BY ") + std::string(table.name) + ".rowid LIMIT 2000";
    for (auto page = database_.run(query, {"0"}); !page.empty();) {
      const std::string last = page.back().back();
      for (CopiedRow& row : page) row.pop_back();
      if (!take(page)) return false;
      page = database_.run(query, {last});
    }
  }
  return true;
}

std::uint64_t CopiedTables::covered(const std::string& file) {
  const auto rows = database_.run("SELECT bytes FROM copied WHERE file = $1", {file});
  return rows.empty() ? 0 : std::stoull(rows[0][0]);
}

void CopiedTables::cover(const std::string& file, std::uint64_t from, std::uint64_t until) {
  if (covered(file) != from) return;
  database_.insert("copied", {{file, std::to_string(until)}},
                   "ON CONFLICT (file) DO UPDATE SET bytes = excluded.bytes");
}

void CopiedTables::forget_files(const std::string& from, const std::string& before) {
  database_.run("DELETE FROM copied WHERE file > $1 AND file < $2", {from, before});
}

}  // namespace holdfast::inline control
