#include "control/plan/durable_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <system_error>

namespace holdfast::inline control {
namespace {

// With no bytes it only syncs what is at `path`.
void write_and_sync(const std::filesystem::path& path, int flags, ByteView bytes) {
  const int file = open(path.c_str(), flags | O_CLOEXEC, 0640);  // NOLINT(*-vararg)
  errno = file < 0 ? errno : ENOSPC;                             // a short write sets none
  const bool is_done = file >= 0 &&
                       (bytes.empty() || write(file, bytes.data(), bytes.size()) == std::ssize(bytes)) &&
                       fsync(file) == 0;
  const int error = errno;
  if (file >= 0) close(file);
  if (!is_done) throw std::system_error(error, std::generic_category(), path.string());
}

}  // namespace

void replace_file(const std::filesystem::path& path, ByteView content) {
  const std::filesystem::path folder = std::filesystem::absolute(path).parent_path();
  if (std::filesystem::create_directories(folder)) write_and_sync(folder.parent_path(), O_RDONLY, {});
  const std::filesystem::path draft = path.string() + ".new";
  write_and_sync(draft, O_WRONLY | O_CREAT | O_TRUNC, content);
  std::filesystem::rename(draft, path);
  write_and_sync(folder, O_RDONLY, {});
}

}  // namespace holdfast::inline control
