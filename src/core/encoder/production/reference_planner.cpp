#include "core/encoder/production/reference_planner.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/base/invariant.h"

namespace holdfast::inline core {
namespace {

// The heads of a step's groups form a chain, which falls behind unless each is confirmed before the next.
constexpr Duration kGroup = 133ms;
// Replay advances one spine step a round trip, and must gain on the live edge.
constexpr std::uint64_t kGroupsInStep = 3;
constexpr std::uint64_t kOldestAnchorReference = 56;  // captures; the promise is under 60
constexpr double kLargeChangeBytes = 20'000;
// A lower cap tells of thinner links, which a smaller slide fills if it is paid for several times.
constexpr Duration kLargeChangeAtCap = 50ms;
constexpr std::uint64_t kFreeInnerBytes = 200;
constexpr std::size_t kFreeAnchorBytes = 1000;
// Everyone fetches an anchor, and a larger one would be a freeze on a slow link.
constexpr std::size_t kLargestAnchorBytes = 80'000;

}  // namespace

TreeShape tree_shape(int fps) {
  const auto group = static_cast<std::uint64_t>(std::max(1.0, std::round(to_seconds(kGroup) * fps)));
  return {.period = kGroupsInStep * group,
          .strides = group >= 4 ? std::vector{group, group / 2} : std::vector{group}};
}

ReferencePlanner::ReferencePlanner(TreeShape shape, double max_bytes_per_second)
    : shape_(std::move(shape)),
      large_change_bytes_(std::min(kLargeChangeBytes, max_bytes_per_second * to_seconds(kLargeChangeAtCap))) {
}

void ReferencePlanner::on_capture(const Capture& capture) {
  const double large = std::max(large_change_bytes_, 4 * usual_change_);
  large_change_ = large_change_ || capture.change_bytes > large;
  usual_change_ += (std::min<double>(capture.change_bytes, large) - usual_change_) / 8;
  total_change_ += capture.change_bytes;
  // Steps may come early, but on average at most a third faster than the period, or far viewers fall behind.
  spare_steps_ = std::min(2.0, spare_steps_ + 1.33 / static_cast<double>(period()));
}

void ReferencePlanner::resume(FrameId spine, std::uint8_t slot) {
  spine_ = {{.id = spine, .slot = slot, .change_before = total_change_}};
  levels_.assign(shape_.strides.size() + 1, spine_.back());
  pinned_ = newest_anchor_ = {};
  large_change_ = false;
}

Plan ReferencePlanner::plan_shared_key(const Capture& capture) {
  resume(capture.id, 0);
  return {.request = {.id = capture.id, .kind = FrameKind::kSharedKey}};
}

// A large change starts a step, so that it is paid for once.
Plan ReferencePlanner::plan(const Capture& capture, bool anchor_wanted) {
  unplanned_ = {spine_, levels_, newest_anchor_, large_change_, spare_steps_};
  const bool is_large = std::exchange(large_change_, false);
  const std::uint64_t span = raw(capture.id) - raw(spine_.back().id);
  const bool is_early = (is_large || capture.wants_spine) && spare_steps_ >= 1;
  if (span < period() && !is_early) return plan_inner(capture, is_large);
  return plan_spine(capture, anchor_wanted, is_large);
}

void ReferencePlanner::take_back() {
  spine_ = unplanned_.spine;
  levels_ = unplanned_.levels;
  newest_anchor_ = unplanned_.newest_anchor;
  large_change_ = unplanned_.large_change;
  spare_steps_ = unplanned_.spare_steps;
  pin(pinned_);  // which may have moved meanwhile
}

Plan ReferencePlanner::plan_spine(const Capture& capture, bool anchor_wanted, bool is_large) {
  spare_steps_ = std::max(0.0, spare_steps_ - 1);
  // An anchor costs at most what the spine frames that it bypasses did, on top of its own step.
  std::size_t bypassed = 0;
  for (std::size_t at = 1; at < spine_.size(); ++at) bypassed += spine_[at].bytes;
  const std::uint64_t own_step = is_large ? total_change_ - spine_.back().change_before : spine_.back().bytes;
  const bool is_affordable =
      (bypassed <= kFreeAnchorBytes && (anchor_wanted || pinned_ >= newest_checkpoint_)) ||
      (anchor_wanted && bypassed + own_step <= kLargestAnchorBytes);
  const std::uint8_t newest_slot = spine_.back().slot;
  const bool is_anchor = can_anchor(capture.id) && is_affordable;
  if (is_anchor) {
    spine_.resize(1);  // the candidates that it bypasses must never become common
    newest_anchor_ = capture.id;
  }
  const KeptPicture reference = spine_.back();
  // With no slot free the newest candidate makes way. The oldest stays, so that something can become common.
  if (spine_.size() == kSpineSlots) {
    spine_.pop_back();
    spine_.back().bytes += reference.bytes;
  }
  spine_.push_back({.id = capture.id, .slot = free_spine_slot(newest_slot), .change_before = total_change_});
  std::ranges::fill(levels_, spine_.back());
  return {.request = {.id = capture.id,
                      .kind = is_anchor ? FrameKind::kAnchor : FrameKind::kSpine,
                      .reference = reference.id,
                      .read_slot = reference.slot,
                      .refresh_slot = spine_.back().slot}};
}

Plan ReferencePlanner::plan_inner(const Capture& capture, bool is_large) {
  // Each frame whose reference is older than a large change pays for it again, so that goes to the first
  // level.
  const std::size_t leaf_level = levels_.size();
  std::size_t level = 1;
  while (level < leaf_level && !is_large &&
         raw(capture.id) - raw(levels_[level].id) < shape_.strides[level - 1])
    ++level;
  // On a nearly still screen a reference nearer the spine costs nothing, and more viewers have confirmed it.
  const std::uint64_t usual = levels_[std::min(level, leaf_level - 1)].change_before;
  const KeptPicture reference = *std::ranges::find_if(
      levels_, [&](const KeptPicture& each) { return usual - each.change_before <= kFreeInnerBytes; });
  Plan plan{.request = {.id = capture.id,
                        .kind = FrameKind::kInner,
                        .reference = reference.id,
                        .read_slot = reference.slot},
            .level = static_cast<std::uint8_t>(level)};
  if (level == leaf_level) return plan;
  plan.request.refresh_slot = static_cast<std::uint8_t>(kSpineSlots + level - 1);
  std::fill(levels_.begin() + static_cast<std::ptrdiff_t>(level), levels_.end(),
            KeptPicture{.id = capture.id, .slot = plan.request.refresh_slot, .change_before = total_change_});
  return plan;
}

// A second anchor before the first is common would bypass it, and so on for ever.
bool ReferencePlanner::can_anchor(FrameId id) const {
  return pinned_ != FrameId{} && spine_.size() > 1 && pinned_ >= newest_anchor_ &&
         pinned_ >= newest_join_key_ && raw(id) - raw(pinned_) <= kOldestAnchorReference;
}

// Slots are taken in turn, so that viewers keep each spine frame for as long as can be. A new leader may go
// on from an older one.
std::uint8_t ReferencePlanner::free_spine_slot(std::uint8_t after) const {
  for (std::uint8_t slot = (after + 1) % kSpineSlots;; slot = (slot + 1) % kSpineSlots) {
    if (std::ranges::count(spine_, slot, &KeptPicture::slot) == 0) return slot;
  }
}

std::vector<FrameId> ReferencePlanner::candidates() const {
  std::vector<FrameId> ids;
  for (const KeptPicture& each : spine_) {
    if (each.id > pinned_) ids.push_back(each.id);
  }
  return ids;
}

void ReferencePlanner::pin(FrameId common) {
  std::erase_if(spine_, [&](const KeptPicture& each) { return each.id < common; });
  pinned_ = common;
}

std::uint32_t ReferencePlanner::references_kept() const {
  auto kept = static_cast<std::uint32_t>(spine_.size());
  for (std::size_t level = 1; level < levels_.size(); ++level)
    kept += levels_[level].id != levels_[level - 1].id ? 1 : 0;
  return kept;
}

}  // namespace holdfast::inline core
