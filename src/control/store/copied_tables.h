#pragma once

#include <array>
#include <span>

#include "control/copy/copy_records.h"
#include "control/store/database.h"

namespace holdfast::inline control {

// They are copied apart, so that a timetable waits for no years of attendance.
enum class CopyPart : std::uint8_t { kTimetable, kStudents };
inline constexpr std::array<std::string_view, 2> kCopyParts{"timetable", "students"};

// The rows of an SQLite catalogue as its copy has them. Each is whole and tells its own age, so that
// Catalogue::take_rows() can take any of them in any order, and twice.
class CopiedTables {
 public:
  explicit CopiedTables(Database& database) : database_(database) {}

  void create();

  std::vector<CopiedRow> rows(CopyPart part, const TouchedRows& touched);
  // Gives all of them, some at a time, until `take` is false. They are of no one moment.
  bool read_all(CopyPart part, const std::function<bool(std::span<const CopiedRow>)>& take);

  // How much of a copy's file this catalogue has all the rows of.
  std::uint64_t covered(const std::string& file);
  // It changes nothing unless that is `from`, which it is not after a restore.
  void cover(const std::string& file, std::uint64_t from, std::uint64_t until);
  // A keeper that comes back with such a file only hands it in needlessly.
  void forget_files(const std::string& from, const std::string& before);

 private:
  Database& database_;
};

}  // namespace holdfast::inline control
