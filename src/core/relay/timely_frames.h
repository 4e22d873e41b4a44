#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "core/fleet/frame_cache.h"
#include "core/fleet/timing.h"

namespace holdfast::inline core {

// The recent inner frames that reached a relay in time, and after all that they depend on. Only these show
// what the relay's own link carries.
class TimelyFrames {
 public:
  struct Entry {
    Epoch epoch{};
    FrameId id{};
    SourceTime captured{};
    std::uint8_t level = 0;
  };

  // After the cache has taken it.
  void add(const FrameHeader& frame, const FrameCache& cache, SourceTime now) {
    Frames kept;
    kept.reserve(frames_->size() + 1);
    std::ranges::copy_if(*frames_, std::back_inserter(kept), [&](const Entry& each) {
      return each.epoch == frame.epoch && now - each.captured <= kKept;
    });
    // A hole in the spine holds every viewer up.
    const bool is_timely = frame.kind == FrameKind::kInner && now - frame.captured <= kFrameInTime &&
                           cache.spine_age(cache.chain_from(), now) >= kKept;
    if (is_timely &&
        (cache.find_spine(frame.reference) || std::ranges::count(kept, frame.reference, &Entry::id) > 0))
      kept.push_back({frame.epoch, frame.id, frame.captured, frame.level});
    frames_ = std::make_shared<const Frames>(std::move(kept));
  }

  [[nodiscard]] const std::vector<Entry>& all() const { return *frames_; }

 private:
  using Frames = std::vector<Entry>;

  static constexpr Duration kKept = 2s;

  // Shared, since each section of each lecture is sent a copy of this object in most rounds.
  std::shared_ptr<const Frames> frames_ = std::make_shared<const Frames>();
};

}  // namespace holdfast::inline core
