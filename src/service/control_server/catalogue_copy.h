#pragma once

#include <atomic>
#include <mutex>
#include <stop_token>

#include "control/copy/copy_folder.h"
#include "control/store/copied_tables.h"

namespace holdfast::inline service {

// Keeps a sealed copy of an SQLite catalogue beside it, for keepers to mirror. Each part has a log, which
// gets every row that a commit has written, and a base, which gets all rows once that log has begun.
// Deletions are in neither: a part is made anew instead. Thread-safe.
class CatalogueCopy final : public CommitWatcher {
 public:
  struct File {
    std::string name;
    std::uint64_t size = 0;
  };
  struct Part {
    File log;
    File base;
    File last_log;  // whose end may be on its way to a keeper
    bool is_whole = false;
    bool has_gap = true;  // its log lacks a commit, or has not begun
  };
  using Parts = std::array<Part, kCopyParts.size()>;

  CatalogueCopy(const std::string& database, std::string_view signing_key);

  [[nodiscard]] Parts parts() const;
  // It rises whenever a file has grown.
  [[nodiscard]] std::uint64_t version() const { return version_; }
  [[nodiscard]] const CopyFolder& folder() const { return folder_; }
  // Call it often, for each part on a thread with a connection of its own. It does not throw.
  void keep_up(CopyPart which, Database& database, const std::stop_token& stop);
  // Some students' rows have been deleted, which must then leave the copy too.
  void note_expiry() { has_expired_rows_ = true; }
  // Every keeper has the bases of those.
  void drop_last_logs(const Parts& kept);

 private:
  std::function<void()> before_commit(Database& database, const TouchedRows& touched) override;
  [[nodiscard]] bool is_due(CopyPart which, Database& database);
  void begin(CopyPart which, Database& database);
  void append(CopyPart which, File Part::* file, const CopyPiece& piece);

  const Seal seal_;
  const CopyFolder folder_;
  std::atomic<std::uint64_t> version_ = 0;
  std::atomic<bool> has_expired_rows_ = false;
  std::array<Instant, kCopyParts.size()> begun_at_{kLongAgo, kLongAgo};
  mutable std::mutex mutex_;
  Parts parts_;
};

}  // namespace holdfast::inline service
