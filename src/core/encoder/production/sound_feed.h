#pragma once

#include <deque>

#include "core/encoder/production/take_sealer.h"
#include "core/fleet/children.h"
#include "core/source/source.h"

namespace holdfast::inline core {

// Takes the source's sound. A standby keeps the last of it, so that on taking over it can send what the old
// leader never did.
class SoundFeed {
 public:
  SoundFeed(Source& source, FrameCache& cache, Children& children, Recorder& recorder,
            const TakeSealer& takes)
      : source_(source), cache_(cache), children_(children), recorder_(recorder), takes_(takes) {}

  void stand_by(Instant now);
  // What its sender made before that picture has been sent by the last leader.
  void begin_after(const SenderStamp& shown) { shown_ = shown; }
  void lead(Instant now, SourceTime source_now);

 private:
  void take(Instant now);
  [[nodiscard]] Duration shift_onto_fleets_packets(SourceTime captured) const;

  Source& source_;
  FrameCache& cache_;
  Children& children_;
  Recorder& recorder_;
  const TakeSealer& takes_;
  std::deque<AudioPacket> unsent_;
  SenderStamp shown_;
  std::optional<Duration> shift_;  // chosen at the first packet that it sends as the leader
};

}  // namespace holdfast::inline core
