#pragma once

#include <deque>

#include "core/base/prefetch.h"
#include "core/viewer/viewer_host.h"
#include "lab/world/fault.h"

namespace holdfast::inline lab {

// A loudspeaker that records what it has played. It plays one packet at a time, and none that comes late.
class Speaker {
 public:
  // A sound card takes its samples this long before they are heard.
  static constexpr Duration kNotice = 10ms;

  explicit Speaker(Recorder& recorder) : recorder_(recorder) {}

  void give(TrueTime now, ViewerId viewer, const SoundOrder& order, TrueTime start);
  // Records the packets that have begun by now.
  void run(TrueTime now);
  // Drops those that have not ended by `from` and would begin before `until`.
  void silence(TrueTime from, TrueTime until);
  void prefetch() const {
    for (const Queued& queued : queue_) prefetch_bytes(&queued, sizeof(queued));
  }

 private:
  struct Queued {
    TrueTime start;
    Event event;
  };

  Recorder& recorder_;
  std::deque<Queued> queue_;
  TrueTime free_at_{};
};

}  // namespace holdfast::inline lab
