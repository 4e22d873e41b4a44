#pragma once

#include <deque>
#include <map>
#include <memory>
#include <span>

#include "core/fleet/child.h"
#include "core/fleet/recording_state.h"

namespace holdfast::inline core {

// What a relay keeps beyond its cache, so that a recorder which comes back gets its last minutes whole: the
// frames and the sound from where it left, or from a key. It keeps frames only if one has stayed with it, or
// is awaited.
class RecorderBacklog {
 public:
  void set_recording(RecordingState state);
  void poll(Instant now, const FrameCache& cache, std::span<const std::unique_ptr<Child>> children);
  [[nodiscard]] bool wants_checkpoint(const FrameCache& cache) const;
  [[nodiscard]] bool awaits_recorder() const { return has_had_recorder_ || absence_; }
  [[nodiscard]] bool knows_recorder() const { return awaits_recorder() || !recorders_.empty(); }

 private:
  // While no recorder has all that the relay has had.
  struct Absence {
    SourceTime from;     // the sound is kept since then
    SourceTime key_due;  // the first key after this becomes the newer one
    SharedFrame older_key;
    SharedFrame newer_key;
    std::vector<SharedFrame> first_keys;  // from which a recorder that has no picture can begin
    std::map<std::pair<SourceTime, FrameId>, SharedFrame> frames;
    SourceTime kept_until{};
    std::size_t bytes = 0;
    std::size_t bytes_since_key = 0;
  };
  // What a recorder has yet to be sent.
  struct Owed {
    std::deque<SharedFrame> frames;
    SourceTime sound_after{};
    SourceTime sound_until{};

    [[nodiscard]] bool is_empty() const { return frames.empty() && sound_after >= sound_until; }
  };

  void follow_recording(Instant now, const FrameCache& cache);
  [[nodiscard]] SourceTime first_key_due() const;
  void keep_sound(const FrameCache& cache);
  void keep_frames(const FrameCache& cache);
  [[nodiscard]] Owed owed_to(const Child& recorder, const FrameCache& cache) const;
  void send_some(Instant now, Child& recorder, Owed& owed, const FrameCache& cache) const;

  RecordingState state_{};
  std::optional<SourceTime> recorded_since_;
  Duration first_key_wait_{};
  Instant awaited_until_ = kLongAgo;
  bool has_had_recorder_ = false;
  Instant due_at_ = kLongAgo;
  Epoch epoch_{};
  std::map<SourceTime, Bytes> sound_;
  std::optional<Absence> absence_;
  std::map<SessionId, Owed> recorders_;
};

}  // namespace holdfast::inline core
