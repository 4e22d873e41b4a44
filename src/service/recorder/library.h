#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "media/archive/archive_writer.h"
#include "service/recorder/inventory.h"
#include "service/recording_note/recording_note.h"
#include "service/server/snapshot.h"

namespace holdfast::inline service {

// One lecture's folder. Thread-safe. All but note(), repairs() and the paths wait for the disk, and throw
// std::runtime_error if that fails.
class Recording {
 public:
  Recording(std::filesystem::path folder, const RecordingNote& note, bool is_stored);

  [[nodiscard]] RecordingNote note() const { return published_.get(); }
  // Rises whenever a hole is filled, which a copy that was begun before then still has.
  [[nodiscard]] std::uint32_t repairs() const { return repairs_; }
  [[nodiscard]] const std::filesystem::path& folder() const { return folder_; }
  [[nodiscard]] std::filesystem::path copy_folder(std::uint32_t number) const;

  // Takes over who records it, its title, its end and its age.
  void learn(const RecordingNote& other);
  // Only once it has ended.
  void grow_older(Duration by);
  // Brings the note up to date with the archive.
  void review();
  void serve_copy(std::uint32_t number, RecordingNote::Copy state, std::uint32_t repairs_at_start);
  // Only the note stays, so that no other recorder gives it back.
  void erase(bool has_expired = false);
  // Makes an empty recording of one that has expired.
  void revive();

  // As Inventory's.
  std::string summary();
  std::vector<std::string> requests(std::string_view summary);
  Bytes answer(std::string_view request);
  // Appends an answer's entries, and gives their number.
  std::size_t fill(ByteView answer);

 private:
  Inventory& inventory();
  void publish();

  const std::filesystem::path folder_;
  Snapshot<RecordingNote> published_;
  std::atomic<std::uint32_t> repairs_ = 0;
  std::mutex mutex_;
  RecordingNote note_;
  RecordingNote stored_;
  std::optional<Inventory> inventory_;  // only while it is in use
  std::optional<ArchiveWriter> filler_;
  Instant used_at_;
  std::size_t filled_in_ = 0;  // since the last repair
};

// All the recordings in a recorder's folder. Thread-safe.
class Library {
 public:
  // Throws if the folder cannot be made, or another recorder has it.
  explicit Library(std::filesystem::path folder);

  [[nodiscard]] const std::filesystem::path& folder() const { return folder_; }
  [[nodiscard]] std::filesystem::path folder_of(LectureId lecture) const;
  // Null if it has none. Those that are deleted count too.
  [[nodiscard]] std::shared_ptr<Recording> find(LectureId lecture) const;
  [[nodiscard]] std::vector<std::shared_ptr<Recording>> all() const;
  [[nodiscard]] std::vector<RecordingNote> notes_of(const std::string& stream) const;
  // Makes it if need be, and has it learn from `other`.
  std::shared_ptr<Recording> adopt(const RecordingNote& other);
  // For one thread alone. All the ages are stored in one file each minute, and it throws if that fails.
  void grow_older(Duration by);

 private:
  const std::filesystem::path folder_;
  Descriptor lock_;
  Duration unstored_{};
  mutable std::mutex mutex_;
  std::map<LectureId, std::shared_ptr<Recording>> recordings_;
};

}  // namespace holdfast::inline service
