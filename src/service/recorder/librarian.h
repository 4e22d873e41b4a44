#pragma once

#include <algorithm>

#include "service/recorder/copy_maker.h"
#include "service/recorder/timekeeper.h"
#include "service/settings/recorder_settings.h"
#include "transport/net/clock.h"

namespace holdfast::inline service {

// What the recorder's loop knows, for its other threads.
struct RecorderNews {
  std::vector<RecordingNote> taped;  // the lectures that it is taking
  std::function<bool(LectureId)> has_ended = [](LectureId /*lecture*/) { return false; };
  std::vector<ListedRecorder> others;
  TwinPorts ports;            // of those
  bool knows_nobody = false;  // it has had no bulletin
  std::set<std::uint32_t> retired;
  std::map<LectureId, Timekeeper> times;        // of those that it takes, and those that have had a pause
  std::map<LectureId, Instant> fed_to_the_end;  // and when that was

  [[nodiscard]] bool tapes(LectureId lecture) const {
    return std::ranges::count(taped, lecture, &RecordingNote::lecture) > 0;
  }
};

// Keeps the library in order: the notes, the copies that seek, and the time for which recordings are kept. It
// waits for the disk, and belongs to one thread.
class Librarian {
 public:
  struct Report {
    std::string fault;
    std::size_t recordings = 0;
    std::optional<std::uint64_t> free_bytes;
    std::map<LectureId, std::vector<std::uint64_t>> cut_captions;  // of the lectures that go on
  };

  // `program` is holdfast-encoder.
  Librarian(std::shared_ptr<Library> library, std::filesystem::path program, double keep_days,
            std::uint32_t self = 0)
      : library_(std::move(library)), program_(std::move(program)), keep_days_(keep_days), self_(self) {}

  Report tidy(const RecorderNews& news);

 private:
  void tend(const std::shared_ptr<Recording>& recording, const RecorderNews& news, Report& report);
  void make_copy(const std::shared_ptr<Recording>& recording, const RecorderNews& news, Report& report);
  std::set<std::shared_ptr<Recording>> choose_work();
  [[nodiscard]] std::ptrdiff_t room_for_old_copies() const;

  std::shared_ptr<Library> library_;
  std::filesystem::path program_;
  double keep_days_;
  std::uint32_t self_;
  Instant tidied_at_ = monotonic_now();
  std::map<LectureId, CopyMaker> makers_;
  LectureId cursor_{};
  std::set<LectureId> waiting_;  // for their turn to be coded
  std::set<LectureId> kept_;
  std::set<LectureId> damaged_;  // and told of
  std::set<LectureId> cleared_;  // deleted, with all their copies
};

}  // namespace holdfast::inline service
