#include "service/records/mapped_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>

namespace holdfast::inline service {

File::File(std::filesystem::path path, int flags)
    : path_(std::move(path)), descriptor_(::open(path_.c_str(), flags | O_CLOEXEC, 0644)) {
  if (descriptor_ < 0) {
    fail(errno);
  }
}

File::~File() {
  ::close(descriptor_);
}

void File::Unmap::operator()(std::uint8_t* start) const {
  ::munmap(start, size);
}

void File::append(ByteView bytes) const {
  const ssize_t written = ::write(descriptor_, bytes.data(), bytes.size());
  if (written != std::ssize(bytes)) {
    fail(written < 0 ? errno : ENOSPC);
  }
}

Bytes File::read(std::size_t offset, std::size_t size) const {
  Bytes bytes(size);
  const ssize_t count = ::pread(descriptor_, bytes.data(), size, static_cast<off_t>(offset));
  if (count < 0) {
    fail(errno);
  }
  bytes.resize(static_cast<std::size_t>(count));
  return bytes;
}

File::Mapping File::map_to_write(std::size_t offset, std::size_t size) const {
  if (const int error =
          ::posix_fallocate(descriptor_, static_cast<off_t>(offset), static_cast<off_t>(size))) {
    fail(error);
  }
  return map(offset, size, PROT_READ | PROT_WRITE);
}

File::Mapping File::map_to_read(std::size_t size) const {
  return map(0, size, PROT_READ);
}

File::Mapping File::map(std::size_t offset, std::size_t size, int protection) const {
  void* start = ::mmap(nullptr, size, protection, MAP_SHARED, descriptor_, static_cast<off_t>(offset));
  if (start == MAP_FAILED) {
    fail(errno);
  }
  return Mapping(static_cast<std::uint8_t*>(start), Unmap{size});
}

void File::fail(int error) const {
  throw std::system_error(error, std::generic_category(), path_.string());
}

void require_disk_room(const std::filesystem::path& folder, double bytes) {
  if (const auto room = static_cast<double>(std::filesystem::space(folder).available); bytes > room) {
    throw std::runtime_error(fmt::format("the records need about {:.1f} GB, and {} has room for {:.1f}",
                                         bytes / 1e9, folder.string(), room / 1e9));
  }
}

void release_pages(ByteView mapped) {
  const std::size_t into_page = reinterpret_cast<std::uintptr_t>(mapped.data()) % ::getpagesize();
  ::madvise(const_cast<std::uint8_t*>(mapped.data()) - into_page, mapped.size() + into_page, MADV_DONTNEED);
}

}  // namespace holdfast::inline service
