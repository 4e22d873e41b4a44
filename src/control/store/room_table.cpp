#include "control/store/room_table.h"

#include "core/wire/lecture_id.h"

namespace holdfast::inline control {
namespace {

CampusRooms rooms_of(std::span<const Database::Row> rows) {
  CampusRooms rooms;
  for (const Database::Row& row : rows) {
    const auto number = [&](std::size_t column) {
      return static_cast<std::uint32_t>(std::strtoul(row.at(column).c_str(), nullptr, 10));
    };
    const auto time = [&](std::size_t column) {
      return std::chrono::sys_seconds(std::chrono::seconds(number(column)));
    };
    // Two rows of a copy may be of one room.
    take_rooms(rooms, {{room_id(row.at(1)), {row[1], time(2), number(3), number(4) != 0, time(5)}}});
  }
  return rooms;
}

Database::Row row_of(RoomId id, const CampusRoom& room) {
  return {format_lecture_id(LectureId{raw(id)}),
          room.name,
          std::to_string(room.keyed_at.time_since_epoch().count()),
          std::to_string(room.delay_s),
          room.is_removed ? "1" : "0",
          std::to_string(room.changed_at.time_since_epoch().count())};
}

}  // namespace

// The format's number stays, so that a control host of release 0.7.0 can still share the database.
void RoomTable::create() {
  if (database_.run("INSERT INTO revisions VALUES ('rooms', 0, '') ON CONFLICT DO NOTHING RETURNING name", {})
          .empty())
    return;
  database_.run("ALTER TABLE bookings ADD COLUMN room TEXT NOT NULL DEFAULT ''", {});
  database_.run(
      "CREATE TABLE rooms (id TEXT PRIMARY KEY, name TEXT NOT NULL, keyed_at BIGINT NOT NULL, delay_s "
      "INTEGER NOT NULL, removed SMALLINT NOT NULL, changed_at BIGINT NOT NULL)",
      {});
}

CampusRooms RoomTable::all() {
  return rooms_of(database_.run("SELECT id, name, keyed_at, delay_s, removed, changed_at FROM rooms", {}));
}

bool RoomTable::take(const CampusRooms& rooms) {
  if (rooms.empty()) return false;
  const CampusRooms own = all();
  std::vector<Database::Row> rows;
  for (const auto& [id, room] : rooms) {
    const auto known = own.find(id);
    const CampusRoom both = known == own.end() ? room : reconciled(known->second, room);
    if (known == own.end() || known->second != both) rows.push_back(row_of(id, both));
  }
  if (rows.empty()) return false;
  database_.insert(
      "rooms", std::move(rows),
      "ON CONFLICT (id) DO UPDATE SET name = excluded.name, keyed_at = excluded.keyed_at, "
      "delay_s = excluded.delay_s, removed = excluded.removed, changed_at = excluded.changed_at");
  return true;
}

bool RoomTable::take_rows(std::span<const Database::Row> rows) {
  return take(rooms_of(rows));
}

}  // namespace holdfast::inline control
