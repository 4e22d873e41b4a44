#include "control/store/revocation_table.h"

#include <algorithm>
#include <set>
#include <stdexcept>

namespace holdfast::inline control {
namespace {

using std::to_string;
using namespace std::chrono;

// A host whose disk is older still would bring the revocation back.
constexpr days kUndoKeptFor{400};

Revocation word_of(const Database::Row& row) {
  const auto number = [&](std::size_t column) { return std::strtoull(row[column].c_str(), nullptr, 10); };
  return {RevocationId{number(0)}, number(1), static_cast<std::uint32_t>(number(2)), number(3) != 0};
}

}  // namespace

void RevocationTable::create() {
  database_.run(
      "CREATE TABLE IF NOT EXISTS revocations (id TEXT PRIMARY KEY, stamp BIGINT NOT NULL, "
      "lapses_at BIGINT NOT NULL, undone SMALLINT NOT NULL, kind TEXT NOT NULL, student TEXT NOT NULL, "
      "stream TEXT NOT NULL)",
      {});
  database_.run("CREATE INDEX IF NOT EXISTS revocations_by_stamp ON revocations (stamp)", {});
  database_.run("CREATE INDEX IF NOT EXISTS revocations_by_lapse ON revocations (lapses_at)", {});
  database_.run("INSERT INTO revisions VALUES ('revocations', 0, '') ON CONFLICT DO NOTHING", {});
}

void RevocationTable::store(const std::vector<NamedRevocation>& changes) {
  if (changes.empty()) return;
  std::vector<Database::Row> rows;
  for (const auto& [word, kind, student, stream] : changes) {
    rows.push_back({to_string(static_cast<std::uint64_t>(word.id)), to_string(word.stamp),
                    to_string(word.until), word.is_undone ? "1" : "0", kind, student, stream});
  }
  database_.insert("revocations", std::move(rows),
                   "ON CONFLICT (id) DO UPDATE SET stamp = excluded.stamp, lapses_at = excluded.lapses_at, "
                   "undone = excluded.undone, kind = excluded.kind, student = excluded.student, "
                   "stream = excluded.stream");
  database_.run("UPDATE revisions SET revision = revision + 1 WHERE name = 'revocations'", {});
}

std::vector<NamedRevocation> RevocationTable::change(system_clock::time_point now,
                                                     std::vector<NamedRevocation> wanted) {
  const sys_seconds second = floor<seconds>(now);
  database_.transact([&] {
    database_.run("DELETE FROM revocations WHERE lapses_at BETWEEN 1 AND $1",
                  {to_string(second.time_since_epoch().count())});
    const Revocations known = words_on(wanted);
    std::set<RevocationId> seen;
    std::erase_if(wanted, [&](const NamedRevocation& each) {
      return known.shuts_out(each.word.id) != each.word.is_undone || !seen.insert(each.word.id).second;
    });
    auto stamp = std::max<std::uint64_t>(newest_stamp(second), now.time_since_epoch() / microseconds(1));
    for (NamedRevocation& each : wanted) {
      each.word.stamp = ++stamp;
      if (each.word.is_undone)
        each.word.until = static_cast<std::uint32_t>((second + kUndoKeptFor).time_since_epoch().count());
    }
    const auto count = [this] {
      return std::stoull(database_.run("SELECT count(*) FROM revocations", {}).at(0).at(0));
    };
    const std::size_t most = std::max<std::size_t>(count(), kMaxRevocations);
    store(wanted);
    if (count() > most) throw std::length_error("a campus keeps at most 100,000 revocations");
  });
  return wanted;
}

void RevocationTable::take_back(const Revocations& copy) {
  database_.transact([&] {
    std::vector<NamedRevocation> lost;
    for (const Revocation& word : copy.news_to(words(), {})) lost.push_back({word});
    store(lost);
  });
}

void RevocationTable::take_rows(const std::vector<Database::Row>& rows) {
  for (const Database::Row& row : rows) {
    // One that a host has handed back has the same stamp, and no names.
    const char* later =
        "SELECT 1 FROM revocations WHERE id = $1 AND (stamp > $2 OR (stamp = $2 AND kind <> ''))";
    if (database_.run(later, {row[0], row[1]}).empty()) store({{word_of(row), row[4], row[5], row[6]}});
  }
}

Revocations RevocationTable::words() {
  const auto rows = database_.run("SELECT id, stamp, lapses_at, undone FROM revocations", {});
  std::vector<Revocation> words(rows.size());
  std::ranges::transform(rows, words.begin(), word_of);
  return Revocations(std::move(words));
}

Revocations RevocationTable::words_on(const std::vector<NamedRevocation>& wanted) {
  constexpr std::size_t kMostReadOneByOne = 100;
  if (wanted.size() > kMostReadOneByOne) return words();
  std::vector<Revocation> words;
  for (const NamedRevocation& each : wanted) {
    const auto rows = database_.run("SELECT id, stamp, lapses_at, undone FROM revocations WHERE id = $1",
                                    {to_string(static_cast<std::uint64_t>(each.word.id))});
    std::ranges::transform(rows, std::back_inserter(words), word_of);
  }
  return Revocations(std::move(words));
}

std::uint64_t RevocationTable::newest_stamp(sys_seconds now) {
  const auto rows = database_.run(
      "SELECT stamp FROM revocations WHERE lapses_at NOT BETWEEN 1 AND $1 ORDER BY stamp DESC LIMIT 1",
      {to_string(now.time_since_epoch().count())});
  return rows.empty() ? 0 : std::strtoull(rows[0][0].c_str(), nullptr, 10);
}

std::vector<NamedRevocation> RevocationTable::in_force(std::uint64_t after, std::size_t most) {
  std::vector<NamedRevocation> found;
  for (const Database::Row& row :
       database_.run("SELECT id, stamp, lapses_at, undone, kind, student, stream FROM revocations "
                     "WHERE undone = 0 AND stamp > $1 ORDER BY stamp LIMIT $2",
                     {to_string(after), to_string(most)}))
    found.push_back({word_of(row), row[4], row[5], row[6]});
  return found;
}

}  // namespace holdfast::inline control
