#pragma once

#include "core/captions/transcript.h"
#include "core/fleet/children.h"
#include "core/fleet/last_frames.h"
#include "core/fleet/lecture_port.h"

namespace holdfast::inline service {

// Gives the end of a lecture that is over to a recorder that was away just then, and to nobody else.
class Epilogue {
 public:
  Epilogue(Instant now, RelayId self, LectureId lecture, const std::string& stream, LastFrames frames,
           Transcript transcript, ServerPort& fleet);

  void on_message(Instant now, const Address& from, ByteView datagram);
  // Returns when to call it again.
  Instant poll(Instant now);

  [[nodiscard]] LectureId lecture() const { return lecture_; }
  [[nodiscard]] bool is_over(Instant now) const { return now >= began_at_ + FrameCache::kSpineKept; }

 private:
  Instant began_at_;
  LectureId lecture_;
  LastFrames frames_;
  Transcript transcript_;
  LecturePort port_;
  NullRecorder unrecorded_;
  FleetMap map_;
  Children recorders_;
  Instant summary_at_ = kLongAgo;
};

}  // namespace holdfast::inline service
