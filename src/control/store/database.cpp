#include "control/store/database.h"

#include <algorithm>
#include <regex>
#include <stdexcept>
#include <utility>

namespace holdfast::inline control {

// Each statement is a round trip to PostgreSQL.
constexpr std::size_t kRowsInAStatement = 32;

std::vector<Database::Row> Database::insert(const std::string& table, std::vector<Row> rows,
                                            const std::string& sequel) {
  std::vector<Row> returned;
  std::string statement;
  Row values;
  for (std::size_t done = 1; done <= rows.size(); ++done) {
    std::string before = statement.empty() ? "INSERT INTO " + table + " VALUES ($" : "), ($";
    for (std::string& value : rows[done - 1]) {
      values.push_back(std::move(value));
      statement += std::exchange(before, ", $") + std::to_string(values.size());
    }
    if (done % kRowsInAStatement != 0 && done != rows.size()) continue;
    std::ranges::move(
        run(std::exchange(statement, {}).append(") ").append(sequel), std::exchange(values, {})),
        std::back_inserter(returned));
  }
  return returned;
}

std::vector<Database::Row> Database::select_among(const std::string& opening, const Row& values,
                                                  const Row& keys) {
  return run_for_keys(opening + " IN (", ", ", ")", values, keys);
}

std::vector<Database::Row> Database::select_each(const std::string& query, const Row& values,
                                                 const Row& keys) {
  return run_for_keys("SELECT column1, (" + query + ") FROM (VALUES (", "), (", ")) AS wanted", values, keys);
}

std::vector<Database::Row> Database::run_for_keys(const std::string& opening, const char* between,
                                                  const char* ending, const Row& values, const Row& keys) {
  std::vector<Row> found;
  for (std::size_t first = 0; first < keys.size(); first += kRowsInAStatement) {
    std::string statement = opening;
    Row all = values;
    for (std::size_t at = first; at < std::min(first + kRowsInAStatement, keys.size()); ++at) {
      all.push_back(keys[at]);
      statement.append(at == first ? "" : between).append("$").append(std::to_string(all.size()));
    }
    std::ranges::move(run(statement + ending, all), std::back_inserter(found));
  }
  return found;
}

std::unique_ptr<Database> open_database(const std::string& place) {
  if (is_postgresql_url(place)) return open_postgresql(place);
  // SQLite would make a file of that name, or quote it in an error.
  if (std::regex_search(place, std::regex(":/|:.*@|password *=|host *=|dbname *=", std::regex::icase))) {
    throw std::runtime_error(
        "control.database must be a file's path, or a URL that begins with postgresql://");
  }
  return open_sqlite(place);
}

}  // namespace holdfast::inline control
