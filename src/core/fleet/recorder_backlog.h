#pragma once

#include <map>
#include <memory>
#include <span>

#include "core/fleet/child.h"

namespace holdfast::inline core {

// What a relay keeps beyond its cache, so that a recorder which comes back can play the last 30 s: their
// sound, and the spine from where the recorder left, or from a key before them. It does nothing until it has
// had one.
class RecorderBacklog {
 public:
  void poll(Instant now, const FrameCache& cache, std::span<const std::unique_ptr<Child>> children);
  [[nodiscard]] bool wants_checkpoint(const FrameCache& cache) const;
  [[nodiscard]] bool has_had_recorder() const { return has_had_recorder_; }

 private:
  // While no recorder is attached.
  struct Absence {
    SourceTime marked_at;  // when it began, or the capture of the newer key
    SharedFrame older_key;
    SharedFrame newer_key;
    std::map<FrameId, SharedFrame> spine;
    std::size_t bytes = 0;
  };
  // The sound that a recorder has yet to be sent.
  struct Owed {
    SourceTime after{};
    SourceTime until{};
  };

  void keep_sound(const FrameCache& cache);
  void keep_spine(const FrameCache& cache);
  void send_frames(Child& recorder, const FrameCache& cache) const;
  void send_sound(Instant now, Child& recorder, Owed& owed) const;

  bool has_had_recorder_ = false;
  Instant due_at_ = kLongAgo;
  Epoch epoch_{};
  std::map<SourceTime, Bytes> sound_;
  std::optional<Absence> absence_;
  std::map<SessionId, Owed> recorders_;
};

}  // namespace holdfast::inline core
