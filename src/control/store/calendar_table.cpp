#include "control/store/calendar_table.h"

#include <algorithm>

#include "core/wire/lecture_id.h"

namespace holdfast::inline control {

void CalendarTable::create() {
  for (const char* statement : {"CREATE TABLE IF NOT EXISTS origins (lecture TEXT PRIMARY KEY, feed TEXT NOT "
                                "NULL, event TEXT NOT NULL, "
                                "stream TEXT NOT NULL, due_at BIGINT NOT NULL)",
                                "CREATE INDEX IF NOT EXISTS origins_by_feed ON origins (feed)",
                                "CREATE INDEX IF NOT EXISTS origins_by_event ON origins (event)",
                                "CREATE INDEX IF NOT EXISTS origins_by_time ON origins (due_at)"})
    database_.run(statement, {});
}

std::map<LectureId, CalendarOrigin> CalendarTable::coming(sys_seconds now, const std::string& feed,
                                                          const std::set<std::string>& events) {
  std::map<LectureId, CalendarOrigin> found;
  const auto add = [&](const std::string& column, Database::Row keys) {
    std::erase(keys, "");
    for (const Database::Row& row :
         database_.select_among("SELECT lecture, feed, event, stream, due_at FROM origins WHERE due_at + 0 > "
                                "CAST($1 AS BIGINT) AND " +
                                    column,
                                {std::to_string(now.time_since_epoch().count())}, keys)) {
      const LectureId id{parse_hex_id(row[0]).value_or(0)};
      found[id] = {id, row[1], row[2], row[3], sys_seconds(std::chrono::seconds(std::stoll(row[4])))};
    }
  };
  add("feed", {feed});
  add("event", {events.begin(), events.end()});
  return found;
}

void CalendarTable::note(sys_seconds now, const std::map<LectureId, CalendarOrigin>& origins) {
  const auto text_of = [](sys_seconds time) { return std::to_string(time.time_since_epoch().count()); };
  database_.run("DELETE FROM origins WHERE due_at < $1", {text_of(now - kLongestLecture)});
  std::vector<Database::Row> rows;
  for (const auto& [id, origin] : origins)
    rows.push_back({format_lecture_id(id), origin.feed, origin.event, origin.stream, text_of(origin.from)});
  take_rows(std::move(rows));
}

void CalendarTable::take_rows(std::vector<Database::Row> rows) {
  database_.insert("origins", std::move(rows),
                   "ON CONFLICT (lecture) DO UPDATE SET event = excluded.event, "
                   "feed = COALESCE(NULLIF(excluded.feed, ''), origins.feed)");
}

}  // namespace holdfast::inline control
