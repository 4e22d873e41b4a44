#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "core/base/bytes.h"
#include "core/base/event.h"
#include "service/records/lab_notes.h"
#include "service/records/true_time.h"

namespace holdfast::inline service {

inline constexpr std::uint32_t kRecordVersion = 3;

// A section is a further thread of a relay. Its log is read as a part of that relay's.
enum class NodeRole : std::uint8_t { kEncoder, kRelay, kViewers, kSection };

// Who writes a log. Each start of a server opens a new one for each lecture; any number of one lecture's
// viewers may share one.
struct LogOwner {
  NodeRole role{};
  RelayId relay{};
  std::uint32_t encoder = 0;  // its index
  LectureId lecture{};        // none before version 3, and for a swarm whose scenario names none
};

// One log of events, ready to be read with EventReader.
struct StoredLog {
  std::string name;
  LogOwner owner;
  std::vector<ByteView> blocks;
  std::uint32_t version = kRecordVersion;
  Duration shift{};  // added to its times, to undo a step of its host's clock before it was opened
  // The blocks that are a file's pages, which a reader gives back as it goes.
  std::size_t mapped_from = 0;
  std::size_t mapped_until = 0;
  std::vector<StoredLog> sections;
};

// All the records of a run.
struct Records {
  std::vector<StoredLog> logs;
  std::vector<LabNote> notes;
  std::shared_ptr<const void> storage;  // keeps the blocks alive
};

// Where the records of a run go. Any thread may call it. Failures throw std::runtime_error.
class RecordStore {
 public:
  virtual ~RecordStore() = default;

  // A new log, for one thread at a time. `clock` must outlive the recorder, and the recorder may be destroyed
  // at any moment: what it took stays in the store.
  [[nodiscard]] virtual std::unique_ptr<Recorder> open_log(LogOwner owner, const TrueClock& clock) = 0;
  virtual void note(const LabNote& note) = 0;
  // Throws if it could not take so many bytes more.
  virtual void require_room(double bytes) const = 0;
  // Call once every writer has stopped.
  [[nodiscard]] virtual Records read() const = 0;
};

// Keeps nothing once it is gone. About 9 bytes an event; past `memory_bytes` they go to a nameless file in
// $TMPDIR, or else in /var/tmp, since /tmp is often memory.
std::unique_ptr<RecordStore> make_memory_store(std::size_t memory_bytes = std::size_t{1} << 30);

// Creates the folder if need be, and adds to what is there, so that many processes can share it. Each event
// and note outlives a SIGKILL of the process. Files are named by owner, start time and a counter, so a
// simulation that opens its logs in a fixed order gives the same folder each time.
std::unique_ptr<RecordStore> make_folder_store(const std::filesystem::path& folder);

// Whether read_records() would take a file of that name.
bool is_record_file(const std::filesystem::path& file);

// Throws if the folder holds an earlier run's records, which would be judged together with the new ones.
void require_no_records(const std::filesystem::path& folder);

// Reads a folder and its subfolders.
Records read_records(const std::filesystem::path& folder);

struct EncodersProgress {
  std::vector<TrueTime> key_frames;  // when each was made
  std::uint32_t newest_maker = 0;    // the encoder that made the newest frame
};

// Cheap enough to poll while the run goes on. With no `lecture`, it is of them all.
EncodersProgress read_encoders_progress(const std::filesystem::path& folder, LectureId lecture = {});

}  // namespace holdfast::inline service
