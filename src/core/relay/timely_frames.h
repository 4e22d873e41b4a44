#pragma once

#include <algorithm>
#include <vector>

#include "core/fleet/frame_cache.h"
#include "core/fleet/timing.h"

namespace holdfast::inline core {

// The recent inner frames that reached a relay in time, and after all that they depend on. Only these show
// what the relay's own link carries.
class TimelyFrames {
 public:
  // After the cache has taken it.
  void add(const FrameHeader& frame, const FrameCache& cache, SourceTime now) {
    std::erase_if(frames_, [&](const FrameHeader& each) {
      return each.epoch != frame.epoch || now - each.captured > kKept;
    });
    if (frame.kind != FrameKind::kInner || now - frame.captured > kFrameInTime) return;
    // A hole in the spine holds every viewer up.
    if (cache.spine_age(cache.chain_from(), now) < kKept) return;
    if (cache.find_spine(frame.reference) ||
        std::ranges::count(frames_, frame.reference, &FrameHeader::id) > 0)
      frames_.push_back(frame);
  }

  [[nodiscard]] const std::vector<FrameHeader>& all() const { return frames_; }

 private:
  static constexpr Duration kKept = 2s;

  std::vector<FrameHeader> frames_;
};

}  // namespace holdfast::inline core
