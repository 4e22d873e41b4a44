#include <fcntl.h>
#include <fmt/core.h>

#include <algorithm>
#include <deque>
#include <fstream>
#include <map>
#include <mutex>
#include <set>
#include <stdexcept>
#include <utility>

#include "service/records/block_recorder.h"
#include "service/records/mapped_file.h"
#include "service/records/note_json.h"
#include "service/records/record_store.h"

namespace holdfast::inline service {
namespace {

namespace fs = std::filesystem;

constexpr const char* kLogExtension = ".hflog";
constexpr const char* kNotesExtension = ".hfnotes";
// These are written all the time, so a live read or a full disk can cut a line short. They prove nothing.
constexpr const char* kUsageStem = "usage";

// Holds no descriptor, so that a simulation can keep thousands of logs open.
class FileRecorder final : public BlockRecorder {
 public:
  FileRecorder(fs::path path, const TrueClock& clock) : BlockRecorder(clock), path_(std::move(path)) {}

  ~FileRecorder() override {
    if (block_) {
      seal();
      std::error_code untrimmed;  // the rest is zeros, which readers skip
      fs::resize_file(path_, size_ - room() + kSealBytes, untrimmed);
    }
  }

 private:
  void seal() { seal_block(events_.first(events_.size() - room())); }

  std::span<std::uint8_t> next_block() override {
    if (block_) seal();
    const std::size_t skipped = size_ == 0 ? kLogHeaderBytes : 0;
    block_ = File(path_, O_RDWR).map_to_write(size_, kLogBlockBytes);
    size_ += kLogBlockBytes;
    events_ = std::span(block_.get(), kLogBlockBytes).subspan(skipped);
    return events_;
  }

  fs::path path_;
  std::size_t size_ = 0;
  File::Mapping block_;
  std::span<std::uint8_t> events_;  // the block, but for a header
};

bool create_log(const fs::path& path, LogOwner owner) try {
  std::array<std::uint8_t, kLogHeaderBytes> header{};
  write_log_header(owner, header.data());
  File(path, O_WRONLY | O_CREAT | O_EXCL).append(header);
  return true;
} catch (const std::system_error& error) {
  if (error.code() != std::errc::file_exists) {
    throw;
  }
  return false;
}

class FolderStore final : public RecordStore {
 public:
  explicit FolderStore(fs::path folder) : folder_(std::move(folder)) {
    std::error_code error;
    fs::create_directories(folder_, error);
    if (error) {
      throw std::system_error(error, folder_.string());
    }
  }

  std::unique_ptr<Recorder> open_log(LogOwner owner, const TrueClock& clock) override {
    const std::string stem = fmt::format("{}-{}", owner_name(owner), clock.now().count());
    const std::scoped_lock lock(mutex_);
    for (unsigned& counter = counters_[stem];;) {
      fs::path path = folder_ / fmt::format("{}-{}{}", stem, counter++, kLogExtension);
      if (create_log(path, owner)) {
        return std::make_unique<FileRecorder>(std::move(path), clock);
      }
    }
  }

  void note(const LabNote& note) override {
    const std::string line = note_to_json(note) + '\n';
    const char* stem = std::holds_alternative<UsageNote>(note) ? kUsageStem : "lab";
    File(folder_ / fmt::format("{}{}", stem, kNotesExtension), O_WRONLY | O_CREAT | O_APPEND)
        .append(Bytes(line.begin(), line.end()));
  }

  void require_room(double bytes) const override { require_disk_room(folder_, bytes); }

  [[nodiscard]] Records read() const override { return read_records(folder_); }

 private:
  fs::path folder_;
  std::mutex mutex_;
  std::map<std::string, unsigned> counters_;  // a simulation opens thousands of logs at one instant
};

std::vector<fs::path> record_files(const fs::path& folder) {
  std::vector<fs::path> files;
  // Links are followed, but nothing is taken twice.
  std::set<fs::path> seen{fs::canonical(folder)};
  for (fs::recursive_directory_iterator entry(folder, fs::directory_options::follow_directory_symlink), end;
       entry != end; ++entry) {
    const bool is_record = entry->is_regular_file() && is_record_file(entry->path());
    if (!is_record && !entry->is_directory()) continue;
    if (!seen.insert(fs::canonical(entry->path())).second) {
      entry.disable_recursion_pending();
    } else if (is_record) {
      files.push_back(entry->path());
    }
  }
  std::ranges::sort(files);
  return files;
}

// What the blocks of stored logs point into.
struct LogStorage {
  std::vector<File::Mapping> mappings;
  std::deque<Bytes> copies;
};

// A writer sets each byte once, so two reads that agree show the block as it stood at one instant.
Bytes copy_open_block(const File& file, std::size_t offset) {
  Bytes block = file.read(offset, kLogBlockBytes);
  for (Bytes before; block != before;) before = std::exchange(block, file.read(offset, kLogBlockBytes));
  return block;
}

StoredLog read_log(const fs::path& path, std::size_t size, LogStorage& storage) {
  const File file(path, O_RDONLY);
  const ByteView mapped{storage.mappings.emplace_back(file.map_to_read(size)).get(), size};
  StoredLog log = read_log_header(path.string(), mapped);
  for (std::size_t offset = 0; offset < size; offset += kLogBlockBytes) {
    log.blocks.push_back(mapped.subspan(offset, std::min(kLogBlockBytes, size - offset)));
  }
  log.mapped_until = log.blocks.size();
  // It may still be open. Its writer trims the last block at the end, and a mapped page that is gone is
  // fatal.
  if (size % kPageBytes == 0) {
    --log.mapped_until;
    log.blocks.back() = storage.copies.emplace_back(copy_open_block(file, log.mapped_until * kLogBlockBytes));
  }
  log.blocks.front() = log.blocks.front().subspan(log_header_bytes(log.version));
  return log;
}

void read_notes(const fs::path& path, std::vector<LabNote>& notes) {
  std::ifstream in(path);
  if (!in) {
    throw std::system_error(errno, std::generic_category(), path.string());
  }
  std::string line;
  for (std::size_t number = 1; std::getline(in, line); ++number) {
    try {
      if (line.find_first_not_of(" \t\r") != std::string::npos) {
        notes.push_back(note_from_json(line));
      }
    } catch (const std::exception& error) {
      if (path.stem() == kUsageStem) continue;
      throw std::runtime_error(fmt::format("{}, line {}: {}", path.string(), number, error.what()));
    }
  }
}

// The logs of one host are all put on the clock of the first that was opened there.
void undo_clock_steps(std::vector<StoredLog>& logs) {
  struct Opening {
    Duration steady{};
    Duration offset{};
    StoredLog* log = nullptr;
  };
  std::map<SessionId, std::vector<Opening>> by_host;
  for (StoredLog& log : logs) {
    if (StampedEvent first; EventReader(log).next(first) && first.event.kind == EventKind::kClockSet &&
                            first.event.session != SessionId{}) {
      const Duration offset =
          std::clamp(Duration{static_cast<std::int64_t>(first.event.checksum)}, -kLatestTime, kLatestTime);
      by_host[first.event.session].push_back({first.at - offset, offset, &log});
    }
  }
  for (const auto& [host, openings] : by_host) {
    const Duration offset = std::ranges::min(openings, {}, &Opening::steady).offset;
    for (const Opening& opening : openings) {
      opening.log->shift = offset - opening.offset;
    }
  }
}

// A section belongs to the last log that its relay had begun for that lecture.
void fold_sections(std::vector<StoredLog>& logs) {
  const auto began = [](const StoredLog& log) {
    StampedEvent first{.at = kForever};
    EventReader(log).next(first);
    return std::tuple(log.owner.relay, log.owner.lecture, first.at);
  };
  const auto sections = std::ranges::stable_partition(
      logs, [](const StoredLog& log) { return log.owner.role != NodeRole::kSection; });
  if (sections.empty()) return;
  std::map<std::tuple<RelayId, LectureId, TrueTime>, StoredLog*, std::greater<>> relays;
  for (StoredLog& log : logs) {
    if (log.owner.role == NodeRole::kRelay) relays[began(log)] = &log;
  }
  for (StoredLog& section : sections) {
    const auto relay = relays.lower_bound(began(section));
    if (relay == relays.end() || relay->second->owner.relay != section.owner.relay ||
        relay->second->owner.lecture != section.owner.lecture)
      throw std::runtime_error(fmt::format("{}: its relay's own log is missing", section.name));
    relay->second->sections.push_back(std::move(section));
  }
  logs.erase(sections.begin(), sections.end());
}

Records read_files(const std::vector<fs::path>& files) {
  const auto storage = std::make_shared<LogStorage>();
  Records records{.storage = storage};
  for (const fs::path& path : files) {
    const std::size_t size = fs::file_size(path);
    if (path.extension() == kNotesExtension) {
      read_notes(path, records.notes);
    } else if (size > 0) {  // a process can be killed before it writes the header
      records.logs.push_back(read_log(path, size, *storage));
    }
  }
  undo_clock_steps(records.logs);
  fold_sections(records.logs);
  return records;
}

}  // namespace

std::string owner_name(LogOwner owner) {
  if (owner.role == NodeRole::kRelay) {
    return fmt::format("relay-{}", raw(owner.relay));
  }
  if (owner.role == NodeRole::kSection) {
    return fmt::format("relay-{}-section", raw(owner.relay));
  }
  if (owner.role == NodeRole::kEncoder) {
    return owner.encoder == 0 ? "encoder" : fmt::format("encoder-{}", owner.encoder);
  }
  return "viewers";
}

std::unique_ptr<RecordStore> make_folder_store(const fs::path& folder) {
  return std::make_unique<FolderStore>(folder);
}

bool is_record_file(const fs::path& file) {
  return file.extension() == kLogExtension || file.extension() == kNotesExtension;
}

void require_no_records(const fs::path& folder) {
  if (fs::is_directory(folder) && !record_files(folder).empty()) {
    throw std::runtime_error(fmt::format(
        "{} already holds the records of a run: remove them or name another folder", folder.string()));
  }
}

Records read_records(const fs::path& folder) {
  if (!fs::is_directory(folder)) {
    throw std::runtime_error(fmt::format("{}: no such folder", folder.string()));
  }
  const std::vector<fs::path> files = record_files(folder);
  if (files.empty()) {
    throw std::runtime_error(fmt::format("{} holds no records (*{} files)", folder.string(), kLogExtension));
  }
  return read_files(files);
}

EncodersProgress read_encoders_progress(const fs::path& folder, LectureId lecture) {
  std::vector<fs::path> files = record_files(folder);
  std::erase_if(files,
                [](const fs::path& path) { return !path.filename().string().starts_with("encoder-"); });
  const Records records = read_files(files);
  EncodersProgress progress;
  TrueTime newest{};
  for (const StoredLog& log : records.logs) {
    if (lecture != LectureId{} && log.owner.lecture != lecture) continue;
    EventReader reader(log);
    for (StampedEvent stamped; reader.next(stamped);) {
      if (stamped.event.kind != EventKind::kMade) continue;
      if (is_key(stamped.event.frame_kind)) progress.key_frames.push_back(stamped.at);
      if (stamped.event.frame_kind != FrameKind::kJoinKey && stamped.at > newest) {
        newest = stamped.at;
        progress.newest_maker = log.owner.encoder;
      }
    }
  }
  std::ranges::sort(progress.key_frames);
  return progress;
}

}  // namespace holdfast::inline service
