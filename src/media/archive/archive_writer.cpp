#include "media/archive/archive_writer.h"

#include <fcntl.h>

namespace holdfast::inline media {
namespace {

constexpr const char* kEndMark = "ended";

void sync_folder(const std::filesystem::path& folder) {
  const Descriptor opened(check_system(::open(folder.c_str(), O_RDONLY | O_CLOEXEC), folder));
  check_system(::fsync(opened.get()), folder);
}

}  // namespace

ArchiveWriter::ArchiveWriter(const std::filesystem::path& folder, LectureId lecture) : lecture_(lecture) {
  if (std::filesystem::create_directories(folder)) sync_folder(folder / "..");
  for (int part = 1; !file_; ++part) {
    path_ = folder / (std::to_string(part) + std::string(kArchiveExtension));
    const int opened = ::open(path_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_APPEND | O_CLOEXEC, 0640);
    if (opened >= 0 || errno != EEXIST) file_.emplace(check_system(opened, path_));
  }
  try {
    append(write_archive_head(lecture));
  } catch (const std::system_error&) {
    ::unlink(path_.c_str());  // or each try on a full disk would leave an empty file
    throw;
  }
  sync_folder(folder);
}

void ArchiveWriter::write(std::span<const ArchiveEntry> entries) {
  Bytes bytes;
  std::vector ends{::lseek(file_->get(), 0, SEEK_END)};
  for (const ArchiveEntry& entry : entries) {
    append_entry(bytes, lecture_, entry);
    ends.push_back(ends.front() + std::ssize(bytes));
  }
  try {
    append(bytes);
  } catch (const std::system_error&) {
    // No reader lists a torn entry, so no pause would blank it.
    const off_t size = ::lseek(file_->get(), 0, SEEK_END);
    std::erase_if(ends, [size](off_t end) { return end > size; });
    if (!ends.empty() && ends.front() > 0) check_system(::ftruncate(file_->get(), ends.back()), path_);
    throw;
  }
}

void ArchiveWriter::sync() {
  check_system(::fdatasync(file_->get()), path_);
}

void ArchiveWriter::append(ByteView bytes) {
  while (!bytes.empty()) {
    const auto written =
        static_cast<int>(TEMP_FAILURE_RETRY(::write(file_->get(), bytes.data(), bytes.size())));
    bytes = bytes.subspan(static_cast<std::size_t>(check_system(written, path_)));
  }
}

void mark_archive_ended(const std::filesystem::path& folder) {
  std::filesystem::create_directories(folder);
  const std::filesystem::path mark = folder / kEndMark;
  const Descriptor made(check_system(::open(mark.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0640), mark));
}

bool has_archive_ended(const std::filesystem::path& folder) {
  return std::filesystem::exists(folder / kEndMark);
}

}  // namespace holdfast::inline media
