#include <libpq-fe.h>

#include <array>
#include <stdexcept>

#include "control/store/database.h"

namespace holdfast::inline control {
namespace {

// A control host that stands still in a transaction must not lock the others out. No server's own setting may
// have a commit confirmed before it is on disk, but a stronger one stays.
constexpr const char* kSession =
    "SET statement_timeout = '15s'; SET idle_in_transaction_session_timeout = '10s'; "
    "SET client_min_messages = error; SELECT set_config('synchronous_commit', 'on', false) "
    "WHERE current_setting('synchronous_commit') = 'off'";

class Postgresql final : public Database {
 public:
  explicit Postgresql(std::string url) : url_(std::move(url)), connection_(nullptr, PQfinish) {
    // libpq's own message would quote the password.
    const std::unique_ptr<PQconninfoOption, void (*)(PQconninfoOption*)> parsed(
        PQconninfoParse(url_.c_str(), nullptr), PQconninfoFree);
    if (!parsed) throw std::runtime_error("control.database is no URL that PostgreSQL's client can read");
  }

  std::vector<Row> run(const std::string& statement, const Row& values) override {
    std::vector<const char*> texts;
    for (const std::string& value : values) texts.push_back(value.c_str());
    const auto execute = [&] {
      if (!is_in_transaction_ && !is_connected()) connect();
      return Result(PQexecParams(connection_.get(), statement.c_str(), static_cast<int>(texts.size()),
                                 nullptr, texts.data(), nullptr, nullptr, 0),
                    PQclear);
    };
    Result result = execute();
    // Only its use shows that a connection has ended. Outside a transaction no statement minds a repeat.
    if (!is_in_transaction_ && !is_connected()) result = execute();
    check(result);
    std::vector<Row> rows;
    for (int row = 0; row < PQntuples(result.get()); ++row) {
      rows.emplace_back();
      for (int column = 0; column < PQnfields(result.get()); ++column)
        rows.back().emplace_back(PQgetvalue(result.get(), row, column));
    }
    return rows;
  }

  void transact(const std::function<void()>& statements) override {
    run("BEGIN ISOLATION LEVEL READ COMMITTED", {});
    is_in_transaction_ = true;
    try {
      // As in SQLite, one transaction runs at a time. The number is "holdfast" in ASCII.
      run("SELECT pg_advisory_xact_lock(7525352680829580148)", {});
      statements();
      run("COMMIT", {});
      is_in_transaction_ = false;
    } catch (...) {
      PQclear(PQexec(connection_.get(), "ROLLBACK"));
      is_in_transaction_ = false;
      throw;
    }
  }

 private:
  using Result = std::unique_ptr<PGresult, void (*)(PGresult*)>;

  [[nodiscard]] bool is_connected() const { return PQstatus(connection_.get()) == CONNECTION_OK; }

  // The URL overrides what comes before it.
  void connect() {
    const std::array<const char*, 8> names{"connect_timeout",     "tcp_user_timeout",     "keepalives_idle",
                                           "keepalives_interval", "target_session_attrs", "dbname",
                                           "client_encoding"};
    const std::array<const char*, 8> values{"3", "5000", "2", "1", "read-write", url_.c_str(), "UTF8"};
    connection_.reset(PQconnectdbParams(names.data(), values.data(), /*expand_dbname=*/1));
    if (!is_connected()) fail();
    check(Result(PQexec(connection_.get(), kSession), PQclear));
  }

  void check(const Result& result) const {
    const ExecStatusType status = PQresultStatus(result.get());
    if (status != PGRES_COMMAND_OK && status != PGRES_TUPLES_OK) fail();
  }

  [[noreturn]] void fail() const {
    const std::string cause = PQerrorMessage(connection_.get());
    throw std::runtime_error("PostgreSQL: " + cause.substr(0, cause.find('\n')));
  }

  std::string url_;
  std::unique_ptr<PGconn, void (*)(PGconn*)> connection_;
  bool is_in_transaction_ = false;
};

}  // namespace

std::unique_ptr<Database> open_postgresql(const std::string& url) {
  return std::make_unique<Postgresql>(url);
}

}  // namespace holdfast::inline control
