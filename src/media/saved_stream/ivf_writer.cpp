#include "media/saved_stream/ivf_writer.h"

#include <fcntl.h>
#include <sys/file.h>

#include <fstream>

#include "media/av1/capturer.h"

namespace holdfast::inline media {
namespace {

constexpr int kHeaderBytes = 32;

// A pipe or a device has nothing to lose, nor has what a run left that never got to its first frame.
bool may_write_to(const std::filesystem::path& path) {
  std::error_code ignored;
  if (!std::filesystem::is_regular_file(path, ignored)) return true;
  std::string start(4, ' ');
  std::ifstream(path, std::ios::binary).read(start.data(), std::ssize(start));
  const std::uintmax_t bytes = std::filesystem::file_size(path, ignored);
  return bytes == 0 || (bytes == kHeaderBytes && start == "DKIF");
}

void put(Bytes& record, std::uint64_t number, int bytes) {
  for (; bytes > 0; --bytes, number >>= 8) record.push_back(static_cast<std::uint8_t>(number));
}

}  // namespace

IvfWriter::IvfWriter(const std::filesystem::path& wanted) : path_(wanted) {
  for (int part = 2; !claim(); ++part)
    path_.replace_filename(wanted.stem().string() + "-" + std::to_string(part) + wanted.extension().string());
  Bytes header{'D', 'K', 'I', 'F', 0, 0, kHeaderBytes, 0, 'A', 'V', '0', '1'};
  put(header, 0, 4);  // the size is each key frame's to say
  put(header, kCapturesPerSecond, 4);
  put(header, 1, 4);
  put(header, 0, 8);  // the length is unknown
  append(header);
}

// Only the lock tells what a dead run left from the file of a live one that waits for its first frame.
bool IvfWriter::claim() {
  if (!may_write_to(path_)) return false;
  file_.emplace(check_system(::open(path_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0666), path_));
  if (std::filesystem::is_character_file(path_)) return true;
  const bool is_locked = ::flock(file_->get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK;
  return !is_locked && may_write_to(path_);
}

void IvfWriter::write(FrameId id, ByteView frame) {
  Bytes record;
  put(record, frame.size(), 4);
  put(record, raw(id), 8);
  record.insert(record.end(), frame.begin(), frame.end());
  append(record);
}

void IvfWriter::append(ByteView record) {
  while (!record.empty()) {
    const auto written =
        static_cast<int>(TEMP_FAILURE_RETRY(::write(file_->get(), record.data(), record.size())));
    record = record.subspan(static_cast<std::size_t>(check_system(written, path_)));
  }
}

}  // namespace holdfast::inline media
