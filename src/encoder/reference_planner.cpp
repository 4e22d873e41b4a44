#include "encoder/reference_planner.h"

#include <algorithm>
#include <utility>

#include "base/invariant.h"

namespace holdfast {
namespace {

constexpr std::uint64_t kOldestAnchorReference = 56;  // captures; the promise is under 60
constexpr double kLargeChangeBytes = 20'000;
// A larger spine frame takes so long to make that a capture is missed.
constexpr std::size_t kHeavySpineBytes = 100'000;
constexpr std::size_t kLargestFlatBytes = 32'000;
constexpr std::size_t kFreeAnchorBytes = 1000;
// Everyone fetches an anchor, and a larger one would be a freeze on a slow link.
constexpr std::size_t kLargestAnchorBytes = 80'000;

}  // namespace

ReferencePlanner::ReferencePlanner(TreeShape shape) : shape_(std::move(shape)) {}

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
  whole_step_ = 0;
  begin_step();
  pinned_ = newest_anchor_ = {};
  large_change_ = false;
}

Plan ReferencePlanner::plan_shared_key(const Capture& capture) {
  resume(capture.id, 0);
  return {.request = {.id = capture.id, .kind = FrameKind::kSharedKey}};
}

// A large change starts a step, so that it is paid for once.
std::vector<Plan> ReferencePlanner::plan(const Capture& capture, bool anchor_wanted) {
  const bool is_large = std::exchange(large_change_, false);
  const std::uint64_t span = raw(capture.id) - raw(spine_.back().id);
  if (span < period() && !(is_large && spare_steps_ >= 1)) return plan_inner(capture, is_large);
  whole_step_ = is_large ? 0 : span;
  return {plan_spine(capture, anchor_wanted)};
}

void ReferencePlanner::on_spine_made(std::size_t bytes) {
  spine_.back().bytes = bytes;
  if (whole_step_ == 0) return;
  is_heavy_ = bytes * shape_.period > kHeavySpineBytes * std::min(whole_step_, shape_.period);
  carried_share_ = std::min(1.0, static_cast<double>(bytes) / static_cast<double>(step_change_ + 1));
}

// The next capture waits for every version, so one that is slow to make would cost all viewers frames.
void ReferencePlanner::on_inner_made(std::size_t bytes) {
  if (bytes > kLargestFlatBytes) end_flat_branch();
}

void ReferencePlanner::end_flat_branch() {
  if (branches_.size() > kFlatVersion) branches_.pop_back();
}

void ReferencePlanner::begin_step() {
  branches_.clear();
  for (std::size_t version = 0; version < std::min(versions_, shape_.branches.size()); ++version)
    branches_.emplace_back(shape_.branches[version], spine_.back());
}

Plan ReferencePlanner::plan_spine(const Capture& capture, bool anchor_wanted) {
  spare_steps_ = std::max(0.0, spare_steps_ - 1);
  // An anchor costs at most what the spine frames that it bypasses did, on top of its own step.
  std::size_t bypassed = 0;
  for (std::size_t at = 1; at < spine_.size(); ++at) bypassed += spine_[at].bytes;
  step_change_ = total_change_ - spine_.back().change_before;
  const auto own_step =
      static_cast<std::size_t>(static_cast<double>(step_change_) * (whole_step_ > 0 ? carried_share_ : 1));
  const bool is_affordable =
      bypassed <= kFreeAnchorBytes || (anchor_wanted && bypassed + own_step <= kLargestAnchorBytes);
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
  spine_.push_back({.id = capture.id, .slot = free_spine_slot(), .change_before = total_change_});
  begin_step();
  return {.request = {.id = capture.id,
                      .kind = is_anchor ? FrameKind::kAnchor : FrameKind::kSpine,
                      .reference = reference.id,
                      .read_slot = reference.slot,
                      .refresh_slot = spine_.back().slot}};
}

std::vector<Plan> ReferencePlanner::plan_inner(const Capture& capture, bool is_large) {
  if (is_large) end_flat_branch();
  std::vector<Plan> plans;
  std::vector<std::pair<std::size_t, std::size_t>> choices;  // each branch's level, and its place in `plans`
  for (Branch& branch : branches_) {
    const std::size_t level = branch.level_for(capture.id, is_large);
    const KeptPicture& reference = branch.reference_for(level);
    auto same =
        std::ranges::find(plans, reference.slot, [](const Plan& plan) { return plan.request.read_slot; });
    if (same == plans.end()) {
      // A leaf of any branch ranks with the tree's frame of the same capture.
      const std::size_t rank = level == branch.leaf_level() && !plans.empty() ? plans.front().level : level;
      same = plans.insert(same, {.request = {.id = capture.id,
                                             .kind = FrameKind::kInner,
                                             .reference = reference.id,
                                             .read_slot = reference.slot,
                                             .version = static_cast<std::uint8_t>(choices.size()),
                                             .reference_version = reference.version},
                                 .level = static_cast<std::uint8_t>(rank)});
    }
    choices.emplace_back(level, same - plans.begin());
    branch.keep(level, spine_.back());  // so that what it replaces gives up its slot
  }
  if (raw(capture.id) + 1 - raw(spine_.back().id) >= period()) return plans;
  for (std::size_t at = 0; at < branches_.size(); ++at) {
    const auto [level, place] = choices[at];
    if (level == branches_[at].leaf_level()) continue;
    EncodeRequest& request = plans[place].request;
    if (request.refresh_slot == kNoSlot) request.refresh_slot = free_inner_slot(request, plans);
    branches_[at].keep(level, {.id = capture.id,
                               .version = request.version,
                               .slot = request.refresh_slot,
                               .change_before = total_change_});
  }
  return plans;
}

// No version writes a slot that another reads, so they may be made in any order.
std::uint8_t ReferencePlanner::free_inner_slot(const EncodeRequest& request,
                                               const std::vector<Plan>& plans) const {
  std::bitset<kSlotCount> taken = branch_slots();
  if (request.read_slot >= kSpineSlots && !taken.test(request.read_slot)) return request.read_slot;
  for (const Plan& plan : plans) taken.set(plan.request.read_slot);
  std::uint8_t slot = kSpineSlots;
  while (slot < kSlotCount && taken.test(slot)) ++slot;
  invariant(slot < kSlotCount, "the branches keep three pictures at most");
  return slot;
}

std::bitset<kSlotCount> ReferencePlanner::branch_slots() const {
  std::bitset<kSlotCount> slots;
  for (const Branch& branch : branches_) {
    for (const KeptPicture& each : branch.kept()) slots.set(each.slot);
  }
  return slots;
}

// A second anchor before the first is common would bypass it, and so on for ever.
bool ReferencePlanner::can_anchor(FrameId id) const {
  return pinned_ != FrameId{} && spine_.size() > 1 && pinned_ >= newest_anchor_ &&
         pinned_ >= newest_join_key_ && raw(id) - raw(pinned_) <= kOldestAnchorReference;
}

std::uint8_t ReferencePlanner::free_spine_slot() const {
  std::uint8_t slot = 0;
  while (
      std::any_of(spine_.begin(), spine_.end(), [&](const KeptPicture& each) { return each.slot == slot; }))
    ++slot;
  return slot;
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
  return static_cast<std::uint32_t>(spine_.size() + (branch_slots() >> kSpineSlots).count());
}

}  // namespace holdfast
