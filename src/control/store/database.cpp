#include "control/store/database.h"

#include <sqlite3.h>

#include <stdexcept>

namespace holdfast::inline control {

Database::Database(const std::string& path) : path_(path), connection_(nullptr, sqlite3_close) {
  sqlite3* opened = nullptr;
  const int outcome = sqlite3_open(path.c_str(), &opened);
  connection_.reset(opened);
  check(outcome == SQLITE_OK);
  run("PRAGMA busy_timeout = 3000");
  // With the plain journal the one file is the whole database, so a copy of it is a backup.
  run("PRAGMA synchronous = EXTRA");
}

void Database::check(bool is_well) const {
  if (!is_well) throw std::runtime_error(path_ + ": " + sqlite3_errmsg(connection_.get()));
}

std::vector<Database::Row> Database::run(const std::string& statement, const Row& values) {
  sqlite3_stmt* prepared = nullptr;
  check(sqlite3_prepare_v2(connection_.get(), statement.c_str(), -1, &prepared, nullptr) == SQLITE_OK);
  const std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)> owner(prepared, sqlite3_finalize);
  for (std::size_t place = 0; place < values.size(); ++place) {
    const int index = sqlite3_bind_parameter_index(prepared, ('$' + std::to_string(place + 1)).c_str());
    check(sqlite3_bind_text(prepared, index, values[place].data(), static_cast<int>(values[place].size()),
                            nullptr) == SQLITE_OK);
  }
  std::vector<Row> rows;
  int outcome = sqlite3_step(prepared);
  for (; outcome == SQLITE_ROW; outcome = sqlite3_step(prepared)) {
    Row& row = rows.emplace_back();
    for (int column = 0; column < sqlite3_column_count(prepared); ++column) {
      const auto* text = reinterpret_cast<const char*>(sqlite3_column_text(prepared, column));
      row.emplace_back(text == nullptr ? "" : text);
    }
  }
  check(outcome == SQLITE_DONE);
  return rows;
}

void Database::transact(const std::function<void()>& statements) {
  run("BEGIN IMMEDIATE");
  try {
    statements();
    run("COMMIT");
  } catch (...) {
    sqlite3_exec(connection_.get(), "ROLLBACK", nullptr, nullptr, nullptr);
    throw;
  }
}

}  // namespace holdfast::inline control
