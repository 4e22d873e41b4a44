#include <sqlite3.h>

#include <filesystem>
#include <map>
#include <stdexcept>

#include "control/store/database.h"

namespace holdfast::inline control {
namespace {

class Sqlite final : public Database {
 public:
  explicit Sqlite(const std::string& path) : path_(path), connection_(nullptr, sqlite3_close) {
    sqlite3* opened = nullptr;
    const int outcome = sqlite3_open(path.c_str(), &opened);
    connection_.reset(opened);
    check(outcome == SQLITE_OK);
    close_to_others();
    run("PRAGMA busy_timeout = 10000", {});
    // With the plain journal the one file is the whole database, so a copy of it is a backup.
    run("PRAGMA synchronous = EXTRA", {});
    // Under its unit, control can write in no folder for temporary files.
    run("PRAGMA temp_store = MEMORY", {});
  }

  std::vector<Row> run(const std::string& statement, const Row& values) override {
    const Statement use(prepare(statement), sqlite3_reset);
    for (std::size_t place = 0; place < values.size(); ++place) {
      const int index = sqlite3_bind_parameter_index(use.get(), ('$' + std::to_string(place + 1)).c_str());
      check(sqlite3_bind_text(use.get(), index, values[place].data(), static_cast<int>(values[place].size()),
                              nullptr) == SQLITE_OK);
    }
    std::vector<Row> rows;
    int outcome = sqlite3_step(use.get());
    for (; outcome == SQLITE_ROW; outcome = sqlite3_step(use.get())) {
      Row& row = rows.emplace_back();
      for (int column = 0; column < sqlite3_column_count(use.get()); ++column) {
        const auto* text = reinterpret_cast<const char*>(sqlite3_column_text(use.get(), column));
        row.emplace_back(text == nullptr ? "" : text);
      }
    }
    check(outcome == SQLITE_DONE);
    return rows;
  }

  void transact(const std::function<void()>& statements) override {
    if (sqlite3_get_autocommit(connection_.get()) == 0) return statements();
    run("BEGIN IMMEDIATE", {});
    try {
      statements();
      run("COMMIT", {});
    } catch (...) {
      sqlite3_exec(connection_.get(), "ROLLBACK", nullptr, nullptr, nullptr);
      throw;
    }
  }

  void set_up(std::function<void(Database&)> statements) override {
    transact([&] { statements(*this); });
  }

 private:
  using Statement = std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)>;

  // An earlier release or a restore may have left it open. The mode of another user's file is that user's
  // choice.
  void close_to_others() const {
    namespace fs = std::filesystem;
    std::error_code not_its_own;
    fs::permissions(path_, fs::perms::others_all, fs::perm_options::remove, not_its_own);
  }

  sqlite3_stmt* prepare(const std::string& statement) {
    if (const auto known = prepared_.find(statement); known != prepared_.end()) return known->second.get();
    sqlite3_stmt* made = nullptr;
    check(sqlite3_prepare_v2(connection_.get(), statement.c_str(), -1, &made, nullptr) == SQLITE_OK);
    prepared_.emplace(statement, Statement(made, sqlite3_finalize));
    return made;
  }

  void check(bool is_well) const {
    if (!is_well) throw std::runtime_error(path_ + ": " + sqlite3_errmsg(connection_.get()));
  }

  std::string path_;
  std::unique_ptr<sqlite3, int (*)(sqlite3*)> connection_;
  std::map<std::string, Statement> prepared_;
};

}  // namespace

std::unique_ptr<Database> open_sqlite(const std::string& path) {
  return std::make_unique<Sqlite>(path);
}

}  // namespace holdfast::inline control
