#include "service/recorder/spool.h"

#include <atomic>
#include <condition_variable>
#include <mutex>

#include "media/archive/archive_writer.h"
#include "transport/net/clock.h"
#include "transport/net/thread_start.h"

namespace holdfast::inline service {
namespace {

// A minute of the stream at its default cap, and an hour of slides.
constexpr std::size_t kMostWaitingBytes = std::size_t{64} << 20;
constexpr std::size_t kBytesOfAnEntry = 2 * sizeof(ArchiveEntry);
// A write that fails is made again in a new file, so it should not be large.
constexpr std::size_t kEntriesInAWrite = 512;
constexpr Duration kSyncPeriod = 500ms;
constexpr Duration kRetryPeriod = 3s;
constexpr Duration kSlowAfter = 5s;
constexpr Duration kHeldUpAfter = 1500ms;

}  // namespace

struct Spool::Shared {
  void write_all(const std::filesystem::path& folder, LectureId lecture) {
    std::optional<ArchiveWriter> writer;
    std::vector<ArchiveEntry> batch;
    std::unique_lock lock(mutex);
    for (bool is_last = false; !is_last;) {
      is_last =
          changed.wait_for(lock, error.empty() ? kSyncPeriod : kRetryPeriod, [this] { return is_closed; });
      std::ranges::move(waiting, std::back_inserter(batch));
      waiting.clear();
      if (is_abandoned) break;
      busy_since = monotonic_now();
      lock.unlock();
      std::string failure;
      std::span<const ArchiveEntry> rest = batch;
      try {
        while (!rest.empty() && !is_abandoned) {
          if (!writer) writer.emplace(folder, lecture);
          const auto part = rest.first(std::min(rest.size(), kEntriesInAWrite));
          writer->write(part);
          writer->sync();
          rest = rest.subspan(part.size());
        }
      } catch (const std::system_error& cause) {
        writer.reset();
        failure = cause.code().message();
      }
      lock.lock();
      const auto written = batch.end() - std::ssize(rest);
      std::for_each(batch.begin(), written,
                    [this](const ArchiveEntry& entry) { bytes -= entry.body.size() + kBytesOfAnEntry; });
      if (std::ranges::find(batch.begin(), written, EntryKind::kFrame, &ArchiveEntry::kind) != written)
        frame_written_at = monotonic_now();
      batch.erase(batch.begin(), written);
      error = failure;
      busy_since = kNever;
    }
    is_done = true;
    changed.notify_all();
  }

  std::mutex mutex;
  std::condition_variable changed;
  std::vector<ArchiveEntry> waiting;
  std::size_t bytes = 0;  // of all that is not on the disk
  std::string error;
  Instant busy_since = kNever;
  Instant frame_written_at = monotonic_now();
  std::atomic<bool> is_abandoned = false;
  bool is_closed = false;
  bool is_done = false;
};

Spool::Spool(std::filesystem::path folder, LectureId lecture) : shared_(std::make_shared<Shared>()) {
  start_detached([shared = shared_, path = std::move(folder), lecture] { shared->write_all(path, lecture); });
}

Spool::~Spool() {
  close(monotonic_now());
}

bool Spool::add(ArchiveEntry entry) {
  const std::scoped_lock lock(shared_->mutex);
  if (shared_->is_abandoned) return true;
  if (shared_->bytes > kMostWaitingBytes) return false;
  shared_->bytes += entry.body.size() + kBytesOfAnEntry;
  shared_->waiting.push_back(std::move(entry));
  return true;
}

std::string Spool::fault() const {
  const std::scoped_lock lock(shared_->mutex);
  if (!shared_->error.empty()) return "It cannot write its recordings: " + shared_->error + '.';
  return shared_->busy_since < monotonic_now() - kSlowAfter ? "Its disk is too slow for its recordings." : "";
}

bool Spool::is_held_up(Instant now) const {
  const std::scoped_lock lock(shared_->mutex);
  return !shared_->error.empty() || shared_->busy_since < now - kHeldUpAfter;
}

bool Spool::is_empty() const {
  const std::scoped_lock lock(shared_->mutex);
  return shared_->bytes == 0 || shared_->is_done;
}

Instant Spool::frame_written_at() const {
  const std::scoped_lock lock(shared_->mutex);
  return shared_->frame_written_at;
}

void Spool::abandon() {
  shared_->is_abandoned = true;
  close(monotonic_now());
}

void Spool::close(Instant deadline) {
  std::unique_lock lock(shared_->mutex);
  shared_->is_closed = true;
  shared_->changed.notify_all();
  shared_->changed.wait_for(lock, deadline - monotonic_now(), [this] { return shared_->is_done; });
}

}  // namespace holdfast::inline service
