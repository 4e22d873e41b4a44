#pragma once

#include <filesystem>

#include "media/archive/entry.h"
#include "transport/net/descriptor.h"

namespace holdfast::inline media {

// Appends to a new file of an archive's folder, so it overwrites nothing. Every call may block, and throws
// std::system_error if it fails. The file may then end in a torn entry, so go on with a new writer.
class ArchiveWriter {
 public:
  // It makes the folder if need be.
  ArchiveWriter(const std::filesystem::path& folder, LectureId lecture);

  // Readers see them once this has returned.
  void write(std::span<const ArchiveEntry> entries);
  // What was written then outlasts a power cut.
  void sync();

 private:
  void append(ByteView bytes);

  LectureId lecture_;
  std::filesystem::path path_;
  std::optional<Descriptor> file_;
};

// Tells those who follow the archive that the lecture is over.
void mark_archive_ended(const std::filesystem::path& folder);
bool has_archive_ended(const std::filesystem::path& folder);

}  // namespace holdfast::inline media
