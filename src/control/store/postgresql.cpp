#include <libpq-fe.h>
#include <poll.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <condition_variable>
#include <mutex>
#include <stdexcept>
#include <thread>
#include <utility>

#include "control/store/database.h"

namespace holdfast::inline control {
namespace {

// A control host that stands still in a transaction must not lock the others out. No server's own setting may
// have a commit confirmed before it is on disk, but a stronger one stays. Behind a pooler each transaction
// may get another session, so these are set in every one.
constexpr const char* kSettings =
    "SELECT set_config('statement_timeout', '15s', true), "
    "set_config('idle_in_transaction_session_timeout', '2s', true), "
    "set_config('synchronous_commit', replace(current_setting('synchronous_commit'), 'off', 'on'), true)";

constexpr const char* kHasCommitWaited =
    "SELECT current_setting('synchronous_standby_names') <> '' AND "
    "current_setting('synchronous_commit') <> 'local'";

using Clock = std::chrono::steady_clock;

// A server that stands still applies no timeout, and its kernel goes on answering keepalives. Nor does any
// timeout cover a commit's wait for a standby.
constexpr std::chrono::seconds kLongestStatement{16};
constexpr std::chrono::seconds kLongestChore{3};
// With the 3 s of a new connection, this must fit in a command's 5 s. A false alarm costs only that
// connection.
constexpr std::chrono::seconds kLongestCheck{1};
// libpq counts a connection's 3 s in whole seconds.
constexpr std::chrono::seconds kShortestTimeout{2};
constexpr std::chrono::seconds kCheckLasts{1};
constexpr std::chrono::milliseconds kPulsePeriod{250};
constexpr std::chrono::milliseconds kStandbyPollPeriod{2};
constexpr std::chrono::milliseconds kNextStandbyAfter{400};
// So a standby whose host is dead holds up few changes.
constexpr std::chrono::seconds kSilentStandbyLeftFor{30};

std::unique_ptr<PQconninfoOption, void (*)(PQconninfoOption*)> parts_of(const std::string& url) {
  return {PQconninfoParse(url.c_str(), nullptr), PQconninfoFree};
}

// One of the URL's lists of hosts or ports, with its first entry moved to the end so many times.
std::string turned_list(const std::string& url, std::string_view name, std::size_t turns) {
  const auto parsed = parts_of(url);
  std::string list;
  for (const PQconninfoOption* part = parsed.get(); part->keyword != nullptr; ++part) {
    if (part->keyword == name && part->val != nullptr) list = part->val;
  }
  for (turns %= static_cast<std::size_t>(std::ranges::count(list, ',')) + 1; turns > 0; --turns) {
    const std::size_t comma = list.find(',');
    list = list.substr(comma + 1).append(",").append(list, 0, comma);
  }
  return list;
}

// libpq's own messages would quote the password, or the parts of it that it takes for something else.
void require_readable(const std::string& url) {
  const auto parsed = parts_of(url);
  bool is_readable = parsed != nullptr;
  for (const PQconninfoOption* part = parsed.get(); is_readable && part->keyword != nullptr; ++part) {
    const std::string_view name = part->keyword;
    const std::string_view value = part->val == nullptr ? "" : part->val;
    if (name == "host" || name == "dbname") is_readable = value.find('@') == std::string_view::npos;
    if (name == "port") is_readable = value.find_first_not_of("0123456789,") == std::string_view::npos;
  }
  if (!is_readable) {
    throw std::runtime_error(
        "control.database is no URL that PostgreSQL's client can read; in a password, write @ as %40, / as "
        "%2F "
        "and % as %25");
  }
}

class Postgresql final : public Database {
 public:
  // `role` is libpq's target_session_attrs, by which it chooses among the URL's servers from `first` on.
  Postgresql(std::string url, const char* role, std::size_t first = 0)
      : url_(std::move(url)), role_(role), first_(first), connection_(nullptr, PQfinish) {
    require_readable(url_);
  }

  std::vector<Row> run(const std::string& statement, const Row& values) override {
    finish_set_up();
    const std::scoped_lock lock(mutex_);
    if (!is_in_transaction_ && (!is_connected() || Clock::now() > checked_at_ + kCheckLasts) &&
        !takes_writes())
      connect();
    Result result = execute(statement, values, kLongestStatement);
    // Outside a transaction no statement minds a repeat.
    if (!is_in_transaction_ && !is_success(result) && may_be_the_servers_fault(result)) {
      connect();
      result = execute(statement, values, kLongestStatement);
    }
    if (!is_success(result)) fail();
    std::vector<Row> rows;
    for (int row = 0; row < PQntuples(result.get()); ++row) {
      rows.emplace_back();
      for (int column = 0; column < PQnfields(result.get()); ++column)
        rows.back().emplace_back(PQgetvalue(result.get(), row, column));
    }
    return rows;
  }

  // As in SQLite, one transaction runs at a time. The numbers are "holdfast" and "sign-ins" in ASCII.
  void transact(const std::function<void()>& statements) override {
    transact_under("SELECT pg_advisory_xact_lock(7525352680829580148)", statements);
  }
  void transact_apart(const std::function<void()>& statements) override {
    transact_under("SELECT pg_advisory_xact_lock(8316291909822279283)", statements);
  }

  void set_up(std::function<void(Database&)> statements) override {
    set_up_ = std::move(statements);
    // A server that is up and refuses is the operator's mistake, which no wait mends.
    if (with_options(PQpingParams) == PQPING_OK) finish_set_up();
  }

  void await_standby() override {
    if (!names_several_servers(url_) || ask(kHasCommitWaited) == "t") return;
    const std::string stored = ask("SELECT pg_current_wal_flush_lsn()");
    const Clock::time_point deadline = Clock::now() + kLongestChore;
    Clock::time_point next_at = Clock::now() + kNextStandbyAfter;
    bool has_one_lacked_it = false;
    while (finds_standby()) {
      const Result result = standby_->execute(
          "SELECT pg_is_in_recovery() AND greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn()) >= "
          "$1",
          {stored}, kLongestCheck);
      if (is_success(result) && std::string_view(PQgetvalue(result.get(), 0, 0)) == "t") return;
      has_one_lacked_it = has_one_lacked_it || is_success(result);
      if (Clock::now() >= deadline) break;
      if (Clock::now() >= next_at) {
        standby_.reset();
        ++first_standby_;
        next_at += kNextStandbyAfter;
      }
      std::this_thread::sleep_for(kStandbyPollPeriod);
    }
    if (has_one_lacked_it) {
      throw StandbysAreBehind(
          "the change is stored, but PostgreSQL's standby lacks it, so a failover would lose it; mend or "
          "stop that server, and repeat this");
    }
    // There is none either if it has just taken this server's place.
    ask("SELECT 1");
  }

 private:
  using Result = std::unique_ptr<PGresult, void (*)(PGresult*)>;

  void transact_under(const char* lock, const std::function<void()>& statements) {
    if (is_in_transaction_) return statements();
    checked_at_ = {};
    run("BEGIN ISOLATION LEVEL READ COMMITTED", {});
    is_in_transaction_ = true;
    try {
      run(kSettings, {});
      run(lock, {});
      with_pulse(statements);
      // COMMIT would undo a failed transaction, and give no error.
      if (PQtransactionStatus(connection_.get()) != PQTRANS_INTRANS) fail();
      run("COMMIT", {});
      is_in_transaction_ = false;
    } catch (...) {
      if (!is_success(execute("ROLLBACK", {}, kLongestChore))) connection_.reset();
      is_in_transaction_ = false;
      throw;
    }
  }

  static bool is_success(const Result& result) {
    const ExecStatusType status = PQresultStatus(result.get());
    return status == PGRES_COMMAND_OK || status == PGRES_TUPLES_OK;
  }

  [[nodiscard]] bool is_connected() const { return PQstatus(connection_.get()) == CONNECTION_OK; }

  // It has hung up, or has become read-only. One that is silent may still be at work on the statement.
  [[nodiscard]] bool may_be_the_servers_fault(const Result& result) const {
    const char* state = PQresultErrorField(result.get(), PG_DIAG_SQLSTATE);
    return connection_ && (!is_connected() || (state != nullptr && std::string_view(state) == "25006"));
  }

  // It makes no new connection, which might be to a server that lacks the last commit.
  std::string ask(const char* question) {
    const Result result = execute(question, {}, kLongestChore);
    if (!is_success(result)) fail();
    return PQgetvalue(result.get(), 0, 0);
  }

  bool finds_standby() {
    if (standby_ && standby_->is_connected()) return true;
    const Clock::time_point began_at = Clock::now();
    if (began_at < seeks_standby_at_) return false;
    try {
      standby_ = std::make_unique<Postgresql>(url_, "standby", first_standby_);
      standby_->connect();
      return true;
    } catch (const std::runtime_error&) {
      if (Clock::now() - began_at >= kShortestTimeout)
        seeks_standby_at_ = Clock::now() + kSilentStandbyLeftFor;
      return false;
    }
  }

  void finish_set_up() {
    if (!set_up_) return;
    const std::function<void(Database&)> statements = std::exchange(set_up_, nullptr);
    try {
      transact([&] { statements(*this); });
    } catch (...) {
      set_up_ = statements;
      throw;
    }
  }

  // So that the server can tell a host that computes from one that stands still.
  void with_pulse(const std::function<void()>& work) {
    const std::jthread pulse([this](const std::stop_token& stop) {
      std::condition_variable_any stopped;
      std::unique_lock lock(mutex_);
      while (!stopped.wait_for(lock, stop, kPulsePeriod, [&] { return stop.stop_requested(); }))
        execute("SELECT 1", {}, kLongestChore);
    });
    work();
  }

  // libpq asks this only when it connects.
  bool takes_writes() {
    const Result result = execute("SHOW transaction_read_only", {}, kLongestCheck);
    checked_at_ = Clock::now();
    return is_success(result) && std::string_view(PQgetvalue(result.get(), 0, 0)) == "off";
  }

  Result execute(const std::string& statement, const Row& values, Clock::duration patience) {
    std::vector<const char*> texts;
    for (const std::string& value : values) texts.push_back(value.c_str());
    PQsendQueryParams(connection_.get(), statement.c_str(), static_cast<int>(texts.size()), nullptr,
                      texts.data(), nullptr, nullptr, 0);
    return await(patience);
  }

  // Gives the last result of what was sent, if any. It hangs up on a server that is silent.
  Result await(Clock::duration patience) {
    const Clock::time_point deadline = Clock::now() + patience;
    Result last(nullptr, PQclear);
    while (is_connected()) {
      const bool has_more_to_send = PQflush(connection_.get()) == 1;
      if (PQisBusy(connection_.get()) == 0) {
        PGresult* next = PQgetResult(connection_.get());
        if (next == nullptr) return last;
        last.reset(next);
        continue;
      }
      const auto left = std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now());
      pollfd socket{PQsocket(connection_.get()), POLLIN, 0};
      if (has_more_to_send) socket.events = POLLIN | POLLOUT;
      if (poll(&socket, 1, std::max(static_cast<int>(left.count()), 0)) == 0) {
        connection_.reset();
      } else {
        PQconsumeInput(connection_.get());
      }
    }
    return {nullptr, PQclear};
  }

  // The URL overrides what comes before it.
  template <typename Outcome>
  Outcome with_options(Outcome (*call)(const char* const*, const char* const*, int)) const {
    const std::array<const char*, 11> names{"connect_timeout", "tcp_user_timeout",
                                            "keepalives_idle", "keepalives_interval",
                                            "dbname",          "target_session_attrs",
                                            "client_encoding", "host",
                                            "hostaddr",        "port"};
    const std::string hosts = turned_list(url_, "host", first_);
    const std::string addresses = turned_list(url_, "hostaddr", first_);
    const std::string ports = turned_list(url_, "port", first_);
    const std::array<const char*, 11> values{
        "3", "5000", "2", "1", url_.c_str(), role_, "UTF8", hosts.c_str(), addresses.c_str(), ports.c_str()};
    return call(names.data(), values.data(), 1);  // `dbname` may be a URL
  }

  void connect() {
    standby_.reset();
    const Clock::time_point began_at = Clock::now();
    connection_.reset(with_options(PQconnectdbParams));
    // The command that has just waited for a silent server has no time to do so again.
    if (Clock::now() - began_at >= kShortestTimeout) seeks_standby_at_ = Clock::now() + kLongestCheck;
    if (!is_connected()) fail();
    // libpq would print them into the log as plain text. What matters also fails a command.
    PQsetNoticeProcessor(connection_.get(), [](void* /*own*/, const char* /*notice*/) {}, nullptr);
    require_any_text();
    PQsetnonblocking(connection_.get(), 1);
    checked_at_ = Clock::now();
  }

  void require_any_text() {
    const char* reported = PQparameterStatus(connection_.get(), "server_encoding");
    const std::string encoding = reported == nullptr ? "UTF8" : reported;
    if (encoding == "UTF8" || encoding == "SQL_ASCII") return;
    connection_.reset();
    throw std::runtime_error("control.database has the encoding " + encoding +
                             ", which cannot hold every name; move it to a database in UTF8, with pg_dump");
  }

  [[noreturn]] void fail() const {
    const std::string cause = connection_ ? PQerrorMessage(connection_.get()) : "the server does not answer";
    throw std::runtime_error("PostgreSQL: " + cause.substr(0, cause.find('\n')));
  }

  std::string url_;
  const char* role_;
  std::size_t first_;
  std::function<void(Database&)> set_up_;  // until it is done
  std::mutex mutex_;                       // keeps the pulse out of a statement
  std::unique_ptr<PGconn, void (*)(PGconn*)> connection_;
  Clock::time_point checked_at_;  // that the server takes writes
  bool is_in_transaction_ = false;
  std::unique_ptr<Postgresql> standby_;
  std::size_t first_standby_ = 0;
  Clock::time_point seeks_standby_at_;
};

}  // namespace

std::unique_ptr<Database> open_postgresql(const std::string& url) {
  return std::make_unique<Postgresql>(url, "read-write");
}

}  // namespace holdfast::inline control
