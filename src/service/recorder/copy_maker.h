#pragma once

#include <sys/types.h>

#include "service/recorder/library.h"

namespace holdfast::inline service {

// Runs `holdfast replay` for one recording until its copy that seeks is whole. Each run has a new folder, so
// no file that a player has been told of ever changes. The last copy is served until the next has caught up.
class CopyMaker {
 public:
  // With `has_share` it gets a share of a busy machine while its lecture is on, and otherwise only what is
  // idle.
  CopyMaker(std::filesystem::path program, std::shared_ptr<Recording> recording, bool has_share = false)
      : program_(std::move(program)), recording_(std::move(recording)), has_share_(has_share) {}

  // False once nothing is left to do. It waits for the disk, and throws std::runtime_error if that fails.
  bool poll(Instant now, bool may_start);
  [[nodiscard]] bool is_catching_up() const { return next_ != nullptr; }
  [[nodiscard]] bool has_share() const { return has_share_ && !recording_->note().has_ended; }
  [[nodiscard]] bool keeps_failing(Instant now) const;

 private:
  // It is killed with this object, or with the thread that made it.
  class Process {
   public:
    Process(const std::filesystem::path& program, const Recording& recording, std::uint32_t copy,
            bool has_share);
    ~Process();
    Process(const Process&) = delete;
    Process& operator=(const Process&) = delete;

    // What has become of its copy, once it has ended.
    std::optional<RecordingNote::Copy> outcome();
    [[nodiscard]] std::uint32_t copy() const { return copy_; }
    [[nodiscard]] std::uint32_t repairs() const { return repairs_; }

   private:
    std::uint32_t copy_;
    std::uint32_t repairs_;  // when it began
    pid_t pid_ = 0;
  };

  void note_failure(Instant now);
  [[nodiscard]] bool has_caught_up(const Process& process) const;

  std::filesystem::path program_;
  std::shared_ptr<Recording> recording_;
  bool has_share_;
  std::unique_ptr<Process> served_;
  std::unique_ptr<Process> next_;
  Instant served_since_ = kLongAgo;
  int failures_ = 0;
  Instant start_at_ = kLongAgo;
  std::uint32_t former_copy_ = 0;  // players have a while to leave it
  Instant former_goes_at_ = kLongAgo;
};

}  // namespace holdfast::inline service
