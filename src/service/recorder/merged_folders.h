#pragma once

#include "media/archive/archive_reader.h"
#include "service/recording_note/pauses.h"

namespace holdfast::inline service {

// Judges folders of one lecture that are read together, by the rules by which recorders fetch from each
// other.
class MergedFolders {
 public:
  // Each may also be one file. It reads several whole, and throws what ArchiveFiles throws.
  explicit MergedFolders(const std::vector<std::filesystem::path>& paths);

  // It leaves out what one folder has from a pause that only another knows of.
  [[nodiscard]] CommonDate common_date() const;
  [[nodiscard]] const Cuts& cuts() const { return cuts_; }
  // Why something may be missing, or null if one of them has the whole lecture.
  [[nodiscard]] const char* doubt() const;

 private:
  struct Folder {
    Leads leads;    // of the common clock over its own
    Pauses missed;  // on its own clock
    const char* doubt = nullptr;
  };

  std::vector<Folder> folders_;
  Cuts cuts_;
};

}  // namespace holdfast::inline service
