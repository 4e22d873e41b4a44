#include <fcntl.h>

#include <cstdlib>
#include <deque>
#include <mutex>
#include <optional>

#include "service/records/block_recorder.h"
#include "service/records/mapped_file.h"
#include "service/records/record_store.h"

namespace holdfast::inline service {
namespace {

std::filesystem::path spill_folder() {
  const char* chosen = std::getenv("TMPDIR");
  return chosen != nullptr && *chosen != 0 ? chosen : "/var/tmp";
}

// Its blocks are `kept`, then `spilled`, then `open`.
struct MemoryLog {
  LogOwner owner;
  std::vector<Bytes> kept;
  std::vector<std::size_t> spilled;  // offsets in the file
  Bytes open;
};

struct Shelf {
  void put_away(MemoryLog& log) {
    const std::scoped_lock lock(mutex);
    if (blocks_left > 0) {
      --blocks_left;
      log.kept.push_back(std::move(log.open));
      return;
    }
    if (!file) {
      file.emplace(spill_folder(), O_TMPFILE | O_RDWR);
    }
    file->append(log.open);
    log.spilled.push_back(file_bytes);
    file_bytes += kLogBlockBytes;
  }

  std::mutex mutex;
  std::deque<MemoryLog> logs;
  std::vector<LabNote> notes;
  std::size_t blocks_left = 0;
  std::optional<File> file;
  std::size_t file_bytes = 0;
  std::vector<File::Mapping> mappings;
};

class MemoryRecorder final : public BlockRecorder {
 public:
  MemoryRecorder(std::shared_ptr<Shelf> shelf, MemoryLog& log, const TrueClock& clock)
      : BlockRecorder(clock), shelf_(std::move(shelf)), log_(log) {}

 private:
  std::span<std::uint8_t> next_block() override {
    if (!log_.open.empty()) {
      shelf_->put_away(log_);
    }
    log_.open.assign(kLogBlockBytes, 0);
    return log_.open;
  }

  std::shared_ptr<Shelf> shelf_;
  MemoryLog& log_;
};

class MemoryStore final : public RecordStore {
 public:
  explicit MemoryStore(std::size_t memory_bytes) { shelf_->blocks_left = memory_bytes / kLogBlockBytes; }

  std::unique_ptr<Recorder> open_log(LogOwner owner, const TrueClock& clock) override {
    const std::scoped_lock lock(shelf_->mutex);
    return std::make_unique<MemoryRecorder>(shelf_, shelf_->logs.emplace_back(MemoryLog{.owner = owner}),
                                            clock);
  }

  void note(const LabNote& note) override {
    const std::scoped_lock lock(shelf_->mutex);
    shelf_->notes.push_back(note);
  }

  void require_room(double bytes) const override {
    const std::scoped_lock lock(shelf_->mutex);
    if (const double spilled = bytes - static_cast<double>(shelf_->blocks_left * kLogBlockBytes);
        spilled > 0) {
      require_disk_room(spill_folder(), spilled);
    }
  }

  [[nodiscard]] Records read() const override {
    const std::scoped_lock lock(shelf_->mutex);
    if (shelf_->file_bytes > 0) {
      shelf_->mappings.push_back(shelf_->file->map_to_read(shelf_->file_bytes));
    }
    Records records{.notes = shelf_->notes, .storage = shelf_};
    for (const MemoryLog& log : shelf_->logs) {
      StoredLog& stored = records.logs.emplace_back(StoredLog{
          .name = owner_name(log.owner), .owner = log.owner, .blocks = {log.kept.begin(), log.kept.end()}});
      for (const std::size_t offset : log.spilled) {
        stored.blocks.emplace_back(shelf_->mappings.back().get() + offset, kLogBlockBytes);
      }
      stored.mapped_from = log.kept.size();
      stored.mapped_until = stored.blocks.size();
      stored.blocks.emplace_back(log.open);
    }
    return records;
  }

 private:
  std::shared_ptr<Shelf> shelf_ = std::make_shared<Shelf>();
};

}  // namespace

std::unique_ptr<RecordStore> make_memory_store(std::size_t memory_bytes) {
  return std::make_unique<MemoryStore>(memory_bytes);
}

}  // namespace holdfast::inline service
