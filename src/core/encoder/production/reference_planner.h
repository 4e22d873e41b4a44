#pragma once

#include <cmath>
#include <vector>

#include "core/source/source.h"
#include "core/wire/frame.h"

namespace holdfast::inline core {

// How the captures are coded. It depends on the frame rate alone, so no viewer's link changes what another
// gets.
struct TreeShape {
  std::uint64_t period = 0;  // captures in a spine step
  // For each level from the spine outward, how many captures apart the frames are that others predict from.
  // The rest are leaves.
  std::vector<std::uint64_t> strides;
};

TreeShape tree_shape(int fps);

struct Plan {
  EncodeRequest request;
  std::uint8_t level = 0;
};

// Chooses each frame's reference and slot. Its choices bear on cost and smoothness; safety is the gate's.
class ReferencePlanner {
 public:
  explicit ReferencePlanner(TreeShape shape, double max_bytes_per_second = HUGE_VAL);

  // Every capture, encoded or not.
  void on_capture(const Capture& capture);
  Plan plan_shared_key(const Capture& capture);
  // Goes on from a spine frame of an earlier term, which viewers hold in `slot`.
  void resume(FrameId spine, std::uint8_t slot);
  Plan plan(const Capture& capture, bool anchor_wanted);
  // The frame that plan() gave last was not made.
  void take_back();

  void on_spine_made(std::size_t bytes) { spine_.back().bytes = bytes; }
  // Joiners hold nothing older than this, so no anchor may reach behind it.
  void on_join_key(FrameId spine) { newest_join_key_ = spine; }
  // Only an anchor that a viewer needs may bypass it.
  void on_checkpoint(FrameId spine) { newest_checkpoint_ = spine; }
  // The spine frames in the slots that could become the common frame, oldest first.
  [[nodiscard]] std::vector<FrameId> candidates() const;
  void pin(FrameId common);

  [[nodiscard]] FrameId newest_anchor() const { return newest_anchor_; }
  [[nodiscard]] std::uint64_t period() const { return shape_.period; }
  [[nodiscard]] std::uint32_t references_kept() const;

 private:
  // The last two slots are for the two levels of inner frames.
  static constexpr std::uint8_t kSpineSlots = kSlotCount - 2;

  struct KeptPicture {
    FrameId id{};
    std::uint8_t slot = 0;
    std::size_t bytes = 0;  // of a spine frame, once it is made
    // The running total, so that a difference bounds the cost of reaching back.
    std::uint64_t change_before = 0;
  };

  // All that plan() changes.
  struct Unplanned {
    std::vector<KeptPicture> spine;
    std::vector<KeptPicture> levels;
    FrameId newest_anchor{};
    bool large_change = false;
    double spare_steps = 0;
  };

  Plan plan_spine(const Capture& capture, bool anchor_wanted, bool is_large);
  Plan plan_inner(const Capture& capture, bool is_large);
  [[nodiscard]] bool can_anchor(FrameId id) const;
  [[nodiscard]] std::uint8_t free_spine_slot(std::uint8_t after) const;

  TreeShape shape_;
  double large_change_bytes_;
  std::vector<KeptPicture> spine_;  // the pinned frame, if any, then the candidates
  std::vector<KeptPicture>
      levels_;  // for each level from the spine outward, the newest frame at it or nearer the spine
  FrameId pinned_{};
  FrameId newest_anchor_{};
  FrameId newest_checkpoint_{};
  FrameId newest_join_key_{};
  std::uint64_t total_change_ = 0;
  double usual_change_ = 0;
  bool large_change_ = false;
  double spare_steps_ = 0;
  Unplanned unplanned_;
};

}  // namespace holdfast::inline core
