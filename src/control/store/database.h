#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

struct sqlite3;

namespace holdfast::inline control {

// An SQLite file. Values go in and come out as text, with $1, $2 and so on for their places, as PostgreSQL's
// client has them too. Every method throws std::runtime_error with the cause. It belongs to one thread.
class Database {
 public:
  using Row = std::vector<std::string>;

  explicit Database(const std::string& path);

  std::vector<Row> run(const std::string& statement, const Row& values = {});
  // No other writer comes between its statements. They survive a power cut once it returns, and are undone if
  // it throws.
  void transact(const std::function<void()>& statements);

 private:
  void check(bool is_well) const;

  std::string path_;
  std::unique_ptr<sqlite3, int (*)(sqlite3*)> connection_;
};

}  // namespace holdfast::inline control
