#include "encoder/reference_planner.h"

#include <algorithm>
#include <utility>

namespace holdfast {
namespace {

constexpr std::uint64_t kOldestAnchorReference = 56;  // captures; the promise is under 60
constexpr double kLargeChangeBytes = 20'000;
constexpr std::uint64_t kFreeInnerBytes = 200;
constexpr std::size_t kFreeAnchorBytes = 1000;
// Everyone fetches an anchor, and a larger one would be a freeze on a slow link.
constexpr std::size_t kLargestAnchorBytes = 80'000;

}  // namespace

ReferencePlanner::ReferencePlanner(Strides strides) : strides_(std::move(strides)) {}

void ReferencePlanner::set_shape(Strides strides) {
  strides_ = std::move(strides);
}

void ReferencePlanner::on_capture(const Capture& capture) {
  const double large = std::max(kLargeChangeBytes, 4 * usual_change_);
  large_change_ = large_change_ || capture.change_bytes > large;
  usual_change_ += (std::min<double>(capture.change_bytes, large) - usual_change_) / 8;
  total_change_ += capture.change_bytes;
  // Steps may come early, but on average at most a third faster than the period, or far viewers fall behind.
  spare_steps_ = std::min(2.0, spare_steps_ + 1.33 / static_cast<double>(period()));
}

void ReferencePlanner::resume(FrameId spine, std::uint8_t slot) {
  spine_ = {{.id = spine, .slot = slot, .change_before = total_change_}};
  newest_.fill(spine_.back());
  pinned_ = newest_anchor_ = {};
  large_change_ = false;
}

Plan ReferencePlanner::plan_shared_key(const Capture& capture) {
  resume(capture.id, 0);
  return {.request = {.id = capture.id, .kind = FrameKind::kSharedKey}};
}

Plan ReferencePlanner::plan(const Capture& capture, bool anchor_wanted) {
  const std::size_t level = level_for(capture);
  return level == 0 ? plan_spine(capture, anchor_wanted) : plan_inner(capture, level);
}

// Each frame whose reference is older than a large change pays for it again, so such a change goes as near
// the spine as it can.
std::size_t ReferencePlanner::level_for(const Capture& capture) {
  const bool is_large = std::exchange(large_change_, false);
  if (is_large && spare_steps_ >= 1) return 0;
  for (std::size_t level = 0; level < strides_.size(); ++level) {
    if (raw(capture.id) - raw(newest_[level].id) >= strides_[level] || (is_large && level == 1)) return level;
  }
  return strides_.size();
}

Plan ReferencePlanner::plan_spine(const Capture& capture, bool anchor_wanted) {
  spare_steps_ = std::max(0.0, spare_steps_ - 1);
  // An anchor costs at most what the spine frames that it bypasses did, on top of its own step.
  std::size_t bypassed = 0;
  for (std::size_t at = 1; at < spine_.size(); ++at) bypassed += spine_[at].bytes;
  const std::uint64_t own_step = total_change_ - spine_.back().change_before;
  const bool is_affordable =
      bypassed <= kFreeAnchorBytes || (anchor_wanted && bypassed + own_step <= kLargestAnchorBytes);
  const bool is_anchor = can_anchor(capture.id) && is_affordable;
  if (is_anchor) {
    spine_.resize(1);  // the candidates that it bypasses must never become common
    newest_anchor_ = capture.id;
  }
  const Reference reference = spine_.back();
  // With no slot free the newest candidate makes way. The oldest stays, so that something can become common.
  if (spine_.size() == kSpineSlots) {
    spine_.pop_back();
    spine_.back().bytes += reference.bytes;
  }
  spine_.push_back({.id = capture.id, .slot = free_spine_slot(), .change_before = total_change_});
  newest_.fill(spine_.back());
  return {.request = {.id = capture.id,
                      .kind = is_anchor ? FrameKind::kAnchor : FrameKind::kSpine,
                      .reference = reference.id,
                      .read_slot = reference.slot,
                      .refresh_slot = spine_.back().slot}};
}

Plan ReferencePlanner::plan_inner(const Capture& capture, std::size_t level) {
  const bool is_leaf = level == strides_.size();
  const Reference& usual = newest_[is_leaf ? level - 1 : level];
  // On a nearly still screen a reference nearer the spine costs nothing, and more viewers have confirmed it.
  const Reference reference = *std::find_if(newest_.begin(), newest_.end(), [&](const Reference& each) {
    return usual.change_before - each.change_before <= kFreeInnerBytes;
  });
  const auto slot = static_cast<std::uint8_t>(is_leaf ? kNoSlot : kSpineSlots + level - 1);
  if (!is_leaf) {
    std::fill(newest_.begin() + static_cast<std::ptrdiff_t>(level), newest_.end(),
              Reference{.id = capture.id, .slot = slot, .change_before = total_change_});
  }
  return {.request = {.id = capture.id,
                      .kind = FrameKind::kInner,
                      .reference = reference.id,
                      .read_slot = reference.slot,
                      .refresh_slot = slot},
          .level = static_cast<std::uint8_t>(level)};
}

// A second anchor before the first is common would bypass it, and so on for ever.
bool ReferencePlanner::can_anchor(FrameId id) const {
  return pinned_ != FrameId{} && spine_.size() > 1 && pinned_ >= newest_anchor_ &&
         pinned_ >= newest_join_key_ && raw(id) - raw(pinned_) <= kOldestAnchorReference;
}

std::uint8_t ReferencePlanner::free_spine_slot() const {
  std::uint8_t slot = 0;
  while (std::any_of(spine_.begin(), spine_.end(), [&](const Reference& each) { return each.slot == slot; }))
    ++slot;
  return slot;
}

std::vector<FrameId> ReferencePlanner::candidates() const {
  std::vector<FrameId> ids;
  for (const Reference& each : spine_) {
    if (each.id > pinned_) ids.push_back(each.id);
  }
  return ids;
}

void ReferencePlanner::pin(FrameId common) {
  std::erase_if(spine_, [&](const Reference& each) { return each.id < common; });
  pinned_ = common;
}

std::uint32_t ReferencePlanner::references_kept() const {
  std::size_t kept = spine_.size();
  for (std::size_t level = 1; level < newest_.size(); ++level) {
    if (newest_[level].id != newest_[level - 1].id) ++kept;
  }
  return static_cast<std::uint32_t>(kept);
}

}  // namespace holdfast
