#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <memory>
#include <span>

#include "core/base/bytes.h"

namespace holdfast::inline service {

// An open file. Failures throw std::system_error, naming the path.
class File {
 public:
  File(std::filesystem::path path, int flags);
  File(const File&) = delete;
  File& operator=(const File&) = delete;
  ~File();

  struct Unmap {
    std::size_t size;
    void operator()(std::uint8_t* start) const;
  };
  // Stays valid after the file is closed.
  using Mapping = std::unique_ptr<std::uint8_t, Unmap>;

  // In one system call, so that the appends of several processes do not interleave.
  void append(ByteView bytes) const;
  // Fewer than `size` bytes if the file ends first.
  [[nodiscard]] Bytes read(std::size_t offset, std::size_t size) const;
  // Reserves the disk space first, so a full disk is an error here and not a signal later.
  [[nodiscard]] Mapping map_to_write(std::size_t offset, std::size_t size) const;
  [[nodiscard]] Mapping map_to_read(std::size_t size) const;

 private:
  [[nodiscard]] Mapping map(std::size_t offset, std::size_t size, int protection) const;
  [[noreturn]] void fail(int error) const;

  std::filesystem::path path_;
  int descriptor_;
};

void require_disk_room(const std::filesystem::path& folder, double bytes);

// Takes part of a file's mapping out of this process's memory. It stays readable.
void release_pages(ByteView mapped);

}  // namespace holdfast::inline service
