#include "service/control_link/revocation_file.h"

#include <fstream>
#include <mutex>
#include <sstream>
#include <utility>

#include "control/plan/durable_file.h"
#include "service/server/log.h"

namespace holdfast::inline service {
namespace {

constexpr Duration kRetryPeriod = 5s;

Revocations read_revocations(const std::filesystem::path& path) {
  std::error_code unreadable;
  if (!std::filesystem::exists(path, unreadable)) return {};
  std::ostringstream text;
  text << std::ifstream(path).rdbuf();
  Revocations read = parse_revocations(text.str()).value_or(Revocations{});
  if (read.words().empty())
    log_event(LogLevel::kError, "stored revocations not read", {{"file", path.string()}});
  return read;
}

}  // namespace

struct RevocationFile::Disk {
  using Content = std::shared_ptr<const Revocations>;

  Disk(std::filesystem::path file, const Content& found)
      : path(std::move(file)), written(found), wanted(found) {}

  void write() try {
    std::unique_lock lock(mutex);
    const Content next = wanted;
    lock.unlock();
    if (next == written) return;
    if (next) {
      const std::string text = format_revocations(*next);
      replace_file(path, {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()});
    } else {
      std::filesystem::remove(path);
    }
    written = next;
    has_failed = false;
  } catch (const std::runtime_error& error) {
    if (!std::exchange(has_failed, true))
      log_event(LogLevel::kError, "revocations not stored", {{"cause", error.what()}});
  }

  const std::filesystem::path path;
  Content written;
  bool has_failed = false;
  std::mutex mutex;  // guards what follows
  Content wanted;
};

RevocationFile::RevocationFile(EventLoop& loop, const std::filesystem::path& path)
    : found_(std::make_shared<Revocations>(read_revocations(path))),
      disk_(std::make_shared<Disk>(path, found_)),
      writer_(loop, kRetryPeriod, [disk = disk_](bool /*is_asked*/) {
        disk->write();
        return SideThread::Sequel();
      }) {}

void RevocationFile::keep(std::shared_ptr<const Revocations> revocations) {
  const std::scoped_lock lock(disk_->mutex);
  if (disk_->wanted == revocations) return;
  disk_->wanted = std::move(revocations);
  writer_.ask();
}

}  // namespace holdfast::inline service
