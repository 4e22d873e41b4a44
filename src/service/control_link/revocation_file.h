#pragma once

#include <filesystem>

#include "control/bulletin/revocations.h"
#include "service/server/side_thread.h"

namespace holdfast::inline service {

// Revocations that a server's stored bulletin may lack. Only the constructor waits for the disk. It belongs
// to the loop's thread.
class RevocationFile {
 public:
  RevocationFile(EventLoop& loop, const std::filesystem::path& path);

  // What it had at the start.
  [[nodiscard]] const std::shared_ptr<const Revocations>& found() const { return found_; }
  // Null removes the file.
  void keep(std::shared_ptr<const Revocations> revocations);

 private:
  struct Disk;

  std::shared_ptr<const Revocations> found_;
  std::shared_ptr<Disk> disk_;
  SideThread writer_;
};

}  // namespace holdfast::inline service
