#include <sqlite3.h>

#include <array>
#include <condition_variable>
#include <filesystem>
#include <fstream>
#include <list>
#include <map>
#include <mutex>
#include <stdexcept>
#include <utility>

#include "control/store/database.h"

namespace holdfast::inline control {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::seconds kLongestWait{10};
constexpr std::chrono::milliseconds kLongestWaitForReaders{10};

// SQLite's writers poll for its lock, so one that asks often starves the rest. Those of this process queue.
class Turns {
 public:
  bool take(Clock::time_point deadline) {
    std::unique_lock lock(mutex_);
    const auto place = queue_.insert(queue_.end(), 0);
    if (moved_.wait_until(lock, deadline, [&] { return place == queue_.begin(); })) return true;
    queue_.erase(place);
    return false;
  }

  void pass() {
    const std::scoped_lock lock(mutex_);
    queue_.pop_front();
    moved_.notify_all();
  }

  std::weak_ptr<CommitWatcher> watcher;

 private:
  std::mutex mutex_;
  std::condition_variable moved_;
  std::list<int> queue_;
};

std::shared_ptr<Turns> turns_at(const std::string& path) {
  static std::mutex mutex;
  static std::map<std::string, std::shared_ptr<Turns>> all;
  const std::scoped_lock lock(mutex);
  return all.try_emplace(path, std::make_shared<Turns>()).first->second;
}

// A backup that was put in a crashed catalogue's place must not get that one's last changes written into it.
// Its header says that it has no log.
void drop_foreign_log(const std::string& path) {
  constexpr std::size_t kWriteVersionAt = 18;
  std::array<char, kWriteVersionAt + 1> header{};
  if (!std::filesystem::exists(path + "-wal")) return;
  if (!std::ifstream(path, std::ios::binary).read(header.data(), header.size()) || header.back() != 1) return;
  for (const char* ending : {"-wal", "-shm"}) std::filesystem::remove(path + ending);
}

class Sqlite final : public Database {
 public:
  explicit Sqlite(const std::string& path)
      : path_(path), turns_(turns_at(path)), connection_(nullptr, sqlite3_close) {
    // Closing any descriptor of the file would drop the locks of this process's other connections.
    if (turns_.use_count() == 2) drop_foreign_log(path);
    sqlite3* opened = nullptr;
    const int outcome = sqlite3_open(path.c_str(), &opened);
    connection_.reset(opened);
    check(outcome == SQLITE_OK);
    close_to_others();
    const auto note = [](void* touched, int change, const char* /*database*/, const char* table,
                         sqlite3_int64 row) {
      if (change != SQLITE_DELETE) (*static_cast<TouchedRows*>(touched))[table].insert(row);
    };
    sqlite3_update_hook(opened, note, &touched_);
    wait_for(kLongestWait);
    // With a log, no reader holds a writer up, nor a writer a reader.
    step("PRAGMA journal_mode = WAL", {});
    step("PRAGMA synchronous = EXTRA", {});
    // Under its unit, control can write in no folder for temporary files.
    step("PRAGMA temp_store = MEMORY", {});
  }

  // The last one leaves a single file, which can be read with no right to write beside it.
  ~Sqlite() override {
    prepared_.clear();
    wait_for({});
    sqlite3_exec(connection_.get(), "PRAGMA journal_mode = DELETE", nullptr, nullptr, nullptr);
  }
  Sqlite(const Sqlite&) = delete;
  Sqlite& operator=(const Sqlite&) = delete;

  std::vector<Row> run(const std::string& statement, const Row& values) override {
    if (sqlite3_stmt_readonly(prepare(statement)) != 0) return step(statement, values);
    std::vector<Row> rows;
    transact([&] { rows = step(statement, values); });
    return rows;
  }

  void transact(const std::function<void()>& statements) override {
    if (sqlite3_get_autocommit(connection_.get()) == 0) return statements();
    const Clock::time_point deadline = Clock::now() + kLongestWait;
    if (!turns_->take(deadline)) throw std::runtime_error(path_ + ": database is locked");
    const std::unique_ptr<Turns, void (*)(Turns*)> turn(turns_.get(), [](Turns* own) { own->pass(); });
    wait_for(deadline - Clock::now());
    step("BEGIN IMMEDIATE", {});
    const std::shared_ptr<CommitWatcher> watcher = turns_->watcher.lock();
    std::function<void()> after_commit = [] {};
    try {
      touched_.clear();
      statements();
      if (watcher) after_commit = watcher->before_commit(*this, std::exchange(touched_, {}));
      step("COMMIT", {});
    } catch (...) {
      sqlite3_exec(connection_.get(), "ROLLBACK", nullptr, nullptr, nullptr);
      throw;
    }
    after_commit();
    // So the one file is the whole database, as its backups expect, unless a reader is in the way.
    wait_for(kLongestWaitForReaders);
    sqlite3_wal_checkpoint_v2(connection_.get(), nullptr, SQLITE_CHECKPOINT_TRUNCATE, nullptr, nullptr);
    wait_for(kLongestWait);
  }

  void set_up(std::function<void(Database&)> statements) override {
    transact([&] { statements(*this); });
  }

 private:
  using Statement = std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)>;

  void wait_for(Clock::duration patience) {
    sqlite3_busy_timeout(connection_.get(), static_cast<int>(patience / std::chrono::milliseconds(1)));
  }

  std::vector<Row> step(const std::string& statement, const Row& values) {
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
  std::shared_ptr<Turns> turns_;
  TouchedRows touched_;
  std::unique_ptr<sqlite3, int (*)(sqlite3*)> connection_;
  std::map<std::string, Statement> prepared_;
};

}  // namespace

void watch_sqlite(const std::string& path, const std::shared_ptr<CommitWatcher>& watcher) {
  turns_at(path)->watcher = watcher;
}

std::unique_ptr<Database> open_sqlite(const std::string& path) {
  return std::make_unique<Sqlite>(path);
}

}  // namespace holdfast::inline control
