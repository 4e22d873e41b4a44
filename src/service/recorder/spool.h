#pragma once

#include <filesystem>
#include <memory>

#include "media/archive/entry.h"

namespace holdfast::inline service {

// Writes one lecture's entries to its archive on a thread of its own, and syncs them twice a second. Only
// close() waits for the disk.
class Spool {
 public:
  Spool(std::filesystem::path folder, LectureId lecture);
  // The thread goes on until it has written all, or has failed again.
  ~Spool();
  Spool(const Spool&) = delete;
  Spool& operator=(const Spool&) = delete;

  // While the disk is slow or full, entries wait in memory. False if there is no more room for them there.
  bool add(ArchiveEntry entry);
  // A sentence, if what it is given does not reach the disk in time.
  [[nodiscard]] std::string fault() const;
  // The relays must keep what waits, which they otherwise do for only a few seconds.
  [[nodiscard]] bool is_held_up(Instant now) const;
  [[nodiscard]] bool is_empty() const;
  // When a frame last reached the disk, or else when this was made.
  [[nodiscard]] Instant frame_written_at() const;
  // Drops all that waits, and all that it is given from now on. It is empty once its thread writes no more.
  void abandon();
  void close(Instant deadline);

 private:
  struct Shared;

  std::shared_ptr<Shared> shared_;  // its thread may hang for good, and so outlive this
};

}  // namespace holdfast::inline service
