#pragma once

#include <filesystem>
#include <functional>

#include "media/archive/entry.h"

namespace holdfast::inline media {

struct EntryPlace {
  std::uint64_t offset = 0;
  std::uint32_t size = 0;
  std::uint32_t file = 0;
};

// Every entry of one lecture's files, as they lie on disk. A call throws std::runtime_error that names a file
// which cannot be read, or is of another lecture or a later version. A bad sector counts as damage.
class ArchiveFiles {
 public:
  using Visitor = std::function<void(ArchiveEntry entry, EntryPlace place)>;

  // Each is a file, or a folder of them.
  explicit ArchiveFiles(std::vector<std::filesystem::path> copies) : copies_(std::move(copies)) {}

  // Visits the whole, undamaged entries that have come since the last call, in old files and in new.
  void scan(const Visitor& visit);
  // Nothing if it has been damaged since.
  [[nodiscard]] std::optional<ArchiveEntry> load(EntryPlace place) const;
  // Overwrites each with a blank of its size, which a power cut does not undo.
  void blank(std::span<const EntryPlace> places) const;
  // Overwrites what is left of torn and damaged entries, if `goes` says so of the dates that they may have.
  void blank_scraps(const std::function<bool(const DateSpan&)>& goes);

  // Which of the copies it is in.
  [[nodiscard]] std::size_t copy_of(EntryPlace place) const { return files_.at(place.file).copy; }
  // None until a file has been found.
  [[nodiscard]] LectureId lecture() const { return lecture_; }
  [[nodiscard]] std::uint64_t damaged_bytes() const { return damaged_bytes_; }

 private:
  // Bytes that are no entry. With no head of their own, they are dated by the heads around them.
  struct Scrap {
    std::uint64_t offset = 0;
    std::uint64_t size = 0;
    DateSpan dates;

    [[nodiscard]] bool awaits_head() const { return dates.until == ArchiveWallTime::max(); }
  };
  struct File {
    void note_scraps(const ParsedEntry& parsed, std::size_t bytes_at_hand);

    std::filesystem::path path;
    std::size_t copy = 0;
    std::uint64_t scanned = 0;
    std::optional<ArchiveWallTime> last_date;
    std::vector<Scrap> scraps;
  };

  void find_files();
  bool read_head(File& file);
  void scan_file(std::uint32_t number, const Visitor& visit);
  void blank_scrap(const std::filesystem::path& path, const Scrap& scrap) const;

  std::vector<std::filesystem::path> copies_;
  std::vector<File> files_;
  LectureId lecture_{};
  std::uint64_t damaged_bytes_ = 0;
};

}  // namespace holdfast::inline media
