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

  // None until a file has been found.
  [[nodiscard]] LectureId lecture() const { return lecture_; }
  [[nodiscard]] std::uint64_t damaged_bytes() const { return damaged_bytes_; }

 private:
  struct File {
    std::filesystem::path path;
    std::uint64_t scanned = 0;
  };

  void find_files();
  bool read_head(File& file);
  void scan_file(std::uint32_t number, const Visitor& visit);

  std::vector<std::filesystem::path> copies_;
  std::vector<File> files_;
  LectureId lecture_{};
  std::uint64_t damaged_bytes_ = 0;
};

}  // namespace holdfast::inline media
