#pragma once

#include <sys/types.h>

#include "service/recorder/copy_courier.h"
#include "service/recorder/library.h"

namespace holdfast::inline service {

// Sees to one recording until its cuts are erased and its copy that seeks is whole. Unless another recorder
// codes that, it runs `holdfast replay`. Each run has a new folder, so no file that a player has been told of
// ever changes. The last copy is served until the next has caught up.
class CopyMaker {
 public:
  // With `has_share` it gets a share of a busy machine while its lecture is on, and otherwise only what is
  // idle.
  CopyMaker(std::filesystem::path program, std::shared_ptr<Recording> recording, bool has_share = false)
      : program_(std::move(program)), recording_(std::move(recording)), has_share_(has_share) {}

  // False once nothing is left to do. It waits for the disk, and throws std::runtime_error if that fails.
  bool poll(Instant now, bool may_start, std::uint32_t self = 0, TwinPorts twins = {});
  // It works on a lecture that has ended, and so takes all the CPU or disk that it can get.
  [[nodiscard]] bool is_busy() const {
    const RecordingNote note = recording_->note();
    return note.has_ended && ((courier_ && note.needs_copy()) || next_ || bridger_);
  }
  [[nodiscard]] bool has_share() const {
    return has_share_ && (served_ || next_) && !recording_->note().has_ended;
  }
  [[nodiscard]] bool keeps_failing(Instant now) const;

 private:
  // It is killed with this object, or with the thread that made it.
  class Process {
   public:
    // With no draft, it bridges the cuts.
    Process(const CopyMaker& maker, std::shared_ptr<const Recording::Draft> its_draft);
    ~Process();
    Process(const Process&) = delete;
    Process& operator=(const Process&) = delete;

    // What has become of its work, once it has ended.
    std::optional<RecordingNote::Copy> outcome();

    const std::shared_ptr<const Recording::Draft> draft;
    const Cuts cuts;

   private:
    pid_t pid_ = 0;
  };

  void follow_processes(Instant now);
  void note_failure(Instant now);

  std::filesystem::path program_;
  std::shared_ptr<Recording> recording_;
  bool has_share_;
  std::optional<CopyCourier> courier_;
  std::unique_ptr<Process> served_;
  std::unique_ptr<Process> next_;
  std::unique_ptr<Process> bridger_;
  Instant served_since_ = kLongAgo;
  int failures_ = 0;
  Instant start_at_ = kLongAgo;
};

}  // namespace holdfast::inline service
