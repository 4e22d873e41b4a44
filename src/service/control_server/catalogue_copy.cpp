#include "service/control_server/catalogue_copy.h"

#include <fmt/format.h>

#include "service/server/log.h"
#include "service/server/server_basics.h"
#include "transport/net/clock.h"

namespace holdfast::inline service {
namespace {

constexpr Duration kLeastAge = 2s;
// So the copy also gets what another program has written.
constexpr Duration kGreatestAge = 24h;
constexpr std::uint64_t kSmallLog = std::uint64_t{8} << 20;
// Expiry makes a part anew no more often than this many bytes a second allow.
constexpr std::uint64_t kRenewalPace = 20'000;
constexpr std::chrono::days kFileRememberedFor{30};

std::string name_at(CopyPart which, std::chrono::system_clock::time_point time) {
  return fmt::format("{}-{:010}", kCopyParts.at(raw(which)), time.time_since_epoch() / 1s);
}

}  // namespace

CatalogueCopy::CatalogueCopy(const std::string& database, std::string_view signing_key)
    : seal_(copy_seal(signing_key)), folder_(database + "-copy") {}

CatalogueCopy::Parts CatalogueCopy::parts() const {
  const std::scoped_lock lock(mutex_);
  return parts_;
}

void CatalogueCopy::append(CopyPart which, File Part::* file, const CopyPiece& piece) {
  // A keeper syncs it, and the next start makes it anew.
  folder_.write(piece, /*syncs=*/false);
  const std::scoped_lock lock(mutex_);
  (parts_.at(raw(which)).*file).size = piece.offset + piece.bytes.size();
  ++version_;
}

std::function<void()> CatalogueCopy::before_commit(Database& database, const TouchedRows& touched) {
  CopiedTables tables(database);
  std::map<CopyPart, CopyPiece> pieces;
  for (const CopyPart which : {CopyPart::kTimetable, CopyPart::kStudents}) {
    const Part part = parts().at(raw(which));
    if (part.has_gap) continue;
    CopyPiece piece = seal_rows(seal_, part.log.name, part.log.size, tables.rows(which, touched));
    if (piece.bytes.empty()) continue;
    tables.cover(piece.file, piece.offset, piece.offset + piece.bytes.size());
    pieces[which] = std::move(piece);
  }
  return [this, pieces = std::move(pieces)] {
    for (const auto& [which, piece] : pieces) {
      try {
        append(which, &Part::log, piece);
      } catch (const std::runtime_error& error) {
        log_event(LogLevel::kError, "catalogue not copied", {{"cause", error.what()}});
        const std::scoped_lock lock(mutex_);
        parts_.at(raw(which)).has_gap = true;
      }
    }
  };
}

bool CatalogueCopy::is_due(CopyPart which, Database& database) {
  const Part part = parts().at(raw(which));
  const Instant begun_at = begun_at_.at(raw(which));
  const Instant now = monotonic_now();
  if (begun_at > now - kLeastAge) return false;
  if (part.has_gap || !part.is_whole || begun_at < now - kGreatestAge) return true;
  // An older catalogue has been restored over this one, so keepers have more than it.
  if (CopiedTables(database).covered(part.log.name) < part.log.size) return true;
  const bool may_expire = begun_at < now - static_cast<std::int64_t>(part.base.size / kRenewalPace) * 1s;
  return part.log.size > std::max(part.base.size, kSmallLog) ||
         (which == CopyPart::kStudents && has_expired_rows_ && may_expire);
}

void CatalogueCopy::begin(CopyPart which, Database& database) {
  begun_at_.at(raw(which)) = monotonic_now();
  if (which == CopyPart::kStudents) has_expired_rows_ = false;
  const auto time = std::chrono::system_clock::now();
  const std::string name = fmt::format("{}-{:016x}", name_at(which, time), draw_seed());
  Part next{.log = {name + ".log"}, .base = {name + ".base"}, .has_gap = false};
  // No other commit can come between the two logs.
  database.transact([&] {
    CopiedTables tables(database);
    tables.forget_files(name_at(which, {}), name_at(which, time - kFileRememberedFor));
    tables.cover(next.base.name, 0, INT64_MAX);
    const std::scoped_lock lock(mutex_);
    next.last_log = parts_.at(raw(which)).log;
    parts_.at(raw(which)) = next;
  });
  for (const auto& [file, size] : folder_.files()) {
    if (file.starts_with(kCopyParts.at(raw(which))) && !file.starts_with(name) && file != next.last_log.name)
      folder_.remove(file);
  }
}

void CatalogueCopy::keep_up(CopyPart which, Database& database, const std::stop_token& stop) try {
  if (!is_due(which, database)) return;
  begin(which, database);
  const bool is_whole = CopiedTables(database).read_all(which, [&](std::span<const CopiedRow> rows) {
    const File base = parts().at(raw(which)).base;
    append(which, &Part::base, seal_rows(seal_, base.name, base.size, rows));
    return !stop.stop_requested();
  });
  const std::scoped_lock lock(mutex_);
  parts_.at(raw(which)).is_whole = is_whole;
  ++version_;
} catch (const std::runtime_error& error) {
  log_event(LogLevel::kError, "catalogue not copied", {{"cause", error.what()}});
}

void CatalogueCopy::drop_last_logs(const Parts& kept) {
  for (std::size_t at = 0; at < kept.size(); ++at) {
    const std::string& name = kept.at(at).last_log.name;
    std::unique_lock lock(mutex_);
    if (name.empty() || parts_.at(at).last_log.name != name) continue;
    parts_.at(at).last_log = {};
    ++version_;
    lock.unlock();
    folder_.remove(name);
  }
}

}  // namespace holdfast::inline service
