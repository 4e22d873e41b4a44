#pragma once

#include "service/recorder/recording.h"

namespace holdfast::inline service {

// All the recordings in a recorder's folder. Thread-safe.
class Library {
 public:
  using Recordings = std::vector<std::shared_ptr<Recording>>;

  // Throws if the folder cannot be made, or another recorder has it. The orders are also kept in
  // `spare_book`.
  explicit Library(std::filesystem::path folder, const std::filesystem::path& spare_book = {});

  [[nodiscard]] const std::filesystem::path& folder() const { return folder_; }
  [[nodiscard]] std::filesystem::path folder_of(LectureId lecture) const;
  // A sentence, if it found a recording's folder that it cannot read.
  [[nodiscard]] const std::string& fault() const { return fault_; }
  // Null if it has none. Those that are deleted count too.
  [[nodiscard]] std::shared_ptr<Recording> find(LectureId lecture) const;
  // An empty one if it has none.
  [[nodiscard]] RecordingNote note_of(LectureId lecture) const;
  // By id. There may be millions.
  [[nodiscard]] Recordings all(LectureId after = {}, std::size_t most = SIZE_MAX) const;
  // The next few of an endless round, which `cursor` remembers.
  [[nodiscard]] Recordings next_in_turn(LectureId& cursor, std::size_t most) const;
  // As LivelySet's.
  [[nodiscard]] Recordings lively() const;
  [[nodiscard]] std::uint64_t losses() const { return commons_->losses; }
  [[nodiscard]] std::vector<RecordingNote> notes_of(const std::string& stream) const;
  // Makes it if need be, but nothing on the disk.
  std::shared_ptr<Recording> open(const RecordingNote& other);
  // Makes it if need be, and has it learn from `other`.
  std::shared_ptr<Recording> adopt(const RecordingNote& other);
  [[nodiscard]] OrderBook& book() { return commons_->orders; }
  // Follows them as far as its disk lets it, and throws if that is not all the way.
  void obey(const AllOrders& all);
  // Removes the note of one that has expired.
  void forget(LectureId lecture);
  // For one thread alone. All the ages are stored in one file now and then. It throws while the last try has
  // failed.
  void grow_older(Duration by);
  void expire(Recording& recording);

 private:
  void store_ages();
  void read_folder(const std::filesystem::path& folder, const std::map<std::string, std::int32_t>& ages);

  const std::filesystem::path folder_;
  Descriptor lock_;
  const std::shared_ptr<LibraryCommons> commons_;
  std::string fault_;
  Duration until_ages_are_stored_ = 1min;
  std::string ages_fault_;
  mutable std::mutex mutex_;
  std::map<LectureId, std::shared_ptr<Recording>> recordings_;
};

}  // namespace holdfast::inline service
