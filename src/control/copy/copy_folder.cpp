#include "control/copy/copy_folder.h"

#include <fcntl.h>
#include <unistd.h>

#include "control/plan/durable_file.h"
#include "transport/net/descriptor.h"

namespace holdfast::inline control {

namespace fs = std::filesystem;

CopyFiles CopyFolder::files() const {
  CopyFiles files;
  if (!fs::exists(path_)) return files;
  for (const fs::directory_entry& each : fs::directory_iterator(path_)) {
    if (const std::string name = each.path().filename(); is_copy_name(name)) files[name] = each.file_size();
  }
  return files;
}

CopyPiece CopyFolder::read(const std::string& file, std::uint64_t offset) const {
  const fs::path path = path_ / file;
  const Descriptor in(check_system(open(path.c_str(), O_RDONLY | O_CLOEXEC), path));  // NOLINT(*-vararg)
  CopyPiece piece{file, offset, std::string(kCopyPieceBytes, '\0')};
  const auto size = pread(in.get(), piece.bytes.data(), piece.bytes.size(), static_cast<off_t>(offset));
  piece.bytes.resize(static_cast<std::size_t>(check_system(static_cast<int>(size), path)));
  return piece;
}

void CopyFolder::write(const CopyPiece& piece, bool syncs) const {
  const fs::path path = path_ / piece.file;
  if (syncs && !fs::exists(path)) replace_file(path, {});
  if (piece.offset == 0) fs::create_directories(path_);
  // NOLINTNEXTLINE(*-vararg)
  const Descriptor out(check_system(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0640), path));
  const auto offset = static_cast<off_t>(piece.offset);
  if (lseek(out.get(), 0, SEEK_END) != offset) throw std::runtime_error(path.string() + " has another size");
  errno = ENOSPC;  // a short write sets none
  if (::write(out.get(), piece.bytes.data(), piece.bytes.size()) == std::ssize(piece.bytes) &&
      (!syncs || fdatasync(out.get()) == 0))
    return;
  const int error = errno;
  check_system(ftruncate(out.get(), offset), path);
  throw std::system_error(error, std::generic_category(), path.string());
}

}  // namespace holdfast::inline control
