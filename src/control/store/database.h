#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <stdexcept>
#include <string>
#include <vector>

namespace holdfast::inline control {

struct StandbysAreBehind : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// One connection. Values go in and come out as text, with $1, $2 and so on for their places. Every method
// throws std::runtime_error with the cause. It belongs to one thread at a time.
class Database {
 public:
  using Row = std::vector<std::string>;

  virtual ~Database() = default;

  virtual std::vector<Row> run(const std::string& statement, const Row& values) = 0;
  // The statements survive a power cut once it returns, and are undone if they throw. Within another
  // transaction they are only a part of that.
  virtual void transact(const std::function<void()>& statements) = 0;
  // As transact(), for sign-ins, which need no order among the other changes. It may run beside one of those.
  virtual void transact_apart(const std::function<void()>& statements) { transact(statements); }
  // Runs them in a transaction now, or if no server is up, before the first statement that finds one.
  virtual void set_up(std::function<void(Database&)> statements) = 0;
  // Returns once all that it has stored would outlast a failover, or if no standby is there to keep it.
  virtual void await_standby() {}

  // Runs "INSERT INTO `table` VALUES ... `sequel`" for rows of one length, which have no key twice.
  std::vector<Row> insert(const std::string& table, std::vector<Row> rows, const std::string& sequel);
  // Runs "`opening` IN (`keys`)", where `opening` has the places of `values`. A row may come twice.
  std::vector<Row> select_among(const std::string& opening, const Row& values, const Row& keys);
  // Gives each key with the one value of `query`, which names it `column1`, or with "". Unlike a list after
  // IN, it uses the whole index even while PostgreSQL's statistics say that the table is small.
  std::vector<Row> select_each(const std::string& query, const Row& values, const Row& keys);

 private:
  std::vector<Row> run_for_keys(const std::string& opening, const char* between, const char* ending,
                                const Row& values, const Row& keys);
};

std::unique_ptr<Database> open_sqlite(const std::string& path);

// The numbers of the rows that a transaction has inserted or updated, by their tables.
using TouchedRows = std::map<std::string, std::set<std::int64_t>, std::less<>>;

class CommitWatcher {
 public:
  virtual ~CommitWatcher() = default;
  // It is called within the transaction. What it gives is called after the commit and before any other, and
  // must not throw.
  virtual std::function<void()> before_commit(Database& database, const TouchedRows& touched) = 0;
};

// For every connection of this process to that file. Call it before a second thread has one.
void watch_sqlite(const std::string& path, const std::shared_ptr<CommitWatcher>& watcher);

// It turns by itself from a server that is lost, silent or read-only to one that takes writes.
std::unique_ptr<Database> open_postgresql(const std::string& url);

inline bool is_postgresql_url(const std::string& place) {
  return place.starts_with("postgresql://") || place.starts_with("postgres://");
}

inline bool names_several_servers(const std::string& place) {
  return is_postgresql_url(place) && place.find(',') != std::string::npos;
}

// By such a URL, or else a file's path. No error quotes a password.
std::unique_ptr<Database> open_database(const std::string& place);

}  // namespace holdfast::inline control
