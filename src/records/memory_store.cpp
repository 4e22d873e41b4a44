#include <deque>
#include <mutex>

#include "records/block_recorder.h"
#include "records/record_store.h"

namespace holdfast {
namespace {

struct MemoryLog {
  LogOwner owner;
  std::vector<Bytes> blocks;
};

using MemoryLogs = std::deque<MemoryLog>;

class MemoryRecorder final : public BlockRecorder {
 public:
  MemoryRecorder(std::shared_ptr<MemoryLog> log, const TrueClock& clock)
      : BlockRecorder(clock), log_(std::move(log)) {}

 private:
  std::span<std::uint8_t> next_block() override { return log_->blocks.emplace_back(kLogBlockBytes); }

  std::shared_ptr<MemoryLog> log_;
};

class MemoryStore final : public RecordStore {
 public:
  std::unique_ptr<Recorder> open_log(LogOwner owner, const TrueClock& clock) override {
    const std::scoped_lock lock(mutex_);
    MemoryLog& log = logs_->emplace_back(MemoryLog{.owner = owner});
    return std::make_unique<MemoryRecorder>(std::shared_ptr<MemoryLog>(logs_, &log), clock);
  }

  void note(const LabNote& note) override {
    const std::scoped_lock lock(mutex_);
    notes_.push_back(note);
  }

  Records read() const override {
    const std::scoped_lock lock(mutex_);
    Records records{.notes = notes_, .storage = logs_};
    for (const MemoryLog& log : *logs_) {
      records.logs.push_back({.name = owner_name(log.owner),
                              .owner = log.owner,
                              .blocks = {log.blocks.begin(), log.blocks.end()}});
    }
    return records;
  }

 private:
  mutable std::mutex mutex_;
  std::shared_ptr<MemoryLogs> logs_ = std::make_shared<MemoryLogs>();
  std::vector<LabNote> notes_;
};

}  // namespace

std::unique_ptr<RecordStore> make_memory_store() {
  return std::make_unique<MemoryStore>();
}

}  // namespace holdfast
