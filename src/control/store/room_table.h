#pragma once

#include <span>

#include "control/store/database.h"
#include "control/timetable/campus_room.h"

namespace holdfast::inline control {

// Every room that was ever named. None is deleted, so no key that was changed comes back.
class RoomTable {
 public:
  explicit RoomTable(Database& database) : database_(database) {}

  // It also gives the bookings of an earlier release their column.
  void create();
  [[nodiscard]] CampusRooms all();
  // Those that it lacks, or has an older state of. False if there is none.
  bool take(const CampusRooms& rooms);
  bool take_rows(std::span<const Database::Row> rows);

 private:
  Database& database_;
};

}  // namespace holdfast::inline control
