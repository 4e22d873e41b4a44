#pragma once

#include <cstdint>
#include <cstdlib>
#include <filesystem>

#include "transport/net/descriptor.h"

namespace holdfast::inline lab {

// A new folder that is removed with all that it holds. It is in memory if that has `room_bytes` to spare,
// since a process that waits for a disk would freeze its viewers.
class ScratchFolder {
 public:
  explicit ScratchFolder(std::uintmax_t room_bytes = 0) {
    std::error_code absent;
    const bool fits = std::filesystem::space(kMemory, absent).available > room_bytes && !absent;
    std::string name = (fits ? kMemory : std::filesystem::temp_directory_path()) / "holdfast-XXXXXX";
    check_system(mkdtemp(name.data()) != nullptr ? 0 : -1, "cannot make " + name);
    path_ = name;
  }
  ~ScratchFolder() {
    std::error_code left;
    std::filesystem::remove_all(path_, left);
  }
  ScratchFolder(const ScratchFolder&) = delete;
  ScratchFolder& operator=(const ScratchFolder&) = delete;

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }

 private:
  static constexpr const char* kMemory = "/dev/shm";

  std::filesystem::path path_;
};

}  // namespace holdfast::inline lab
