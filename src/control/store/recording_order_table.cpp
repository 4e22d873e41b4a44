#include "control/store/recording_order_table.h"

namespace holdfast::inline control {

void RecordingOrderTable::create() {
  database_.run("CREATE TABLE IF NOT EXISTS recording_orders (given TEXT PRIMARY KEY)", {});
}

void RecordingOrderTable::take_rows(std::vector<Database::Row> rows) {
  database_.insert("recording_orders", std::move(rows), "ON CONFLICT DO NOTHING");
}

std::string RecordingOrderTable::count() {
  return database_.run("SELECT COUNT(*) FROM recording_orders", {}).at(0).at(0);
}

std::string RecordingOrderTable::all() {
  std::string lines;
  for (const Database::Row& row : database_.run("SELECT given FROM recording_orders", {}))
    lines.append(row.at(0)).push_back('\n');
  return lines;
}

}  // namespace holdfast::inline control
