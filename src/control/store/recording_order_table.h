#pragma once

#include "control/store/database.h"

namespace holdfast::inline control {

// Every cut, hiding and deletion of a recording, as a short text that recorders read. They merge in any
// order, so none is ever changed or deleted.
class RecordingOrderTable {
 public:
  explicit RecordingOrderTable(Database& database) : database_(database) {}

  void create();
  // Each row is one text. Those that it has already change nothing.
  void take_rows(std::vector<Database::Row> rows);
  [[nodiscard]] std::string count();
  // A line for each.
  [[nodiscard]] std::string all();

 private:
  Database& database_;
};

}  // namespace holdfast::inline control
