#include "core/fleet/frame_cache.h"

#include <utility>

namespace holdfast::inline core {
namespace {

using Frames = std::deque<SharedFrame>;

Frames::const_iterator first_after(const Frames& frames, FrameId id) {
  return std::partition_point(frames.begin(), frames.end(),
                              [&](const SharedFrame& frame) { return frame->header().id <= id; });
}

SharedFrame find(const Frames& frames, FrameId id) {
  const auto next = first_after(frames, id);
  return next != frames.begin() && (*std::prev(next))->header().id == id ? *std::prev(next) : nullptr;
}

Duration age_of_first_after(const Frames& frames, FrameId id, SourceTime now) {
  const auto next = first_after(frames, id);
  return next == frames.end() ? Duration{} : now - (*next)->header().captured;
}

}  // namespace

void FrameCache::add(const SharedFrame& frame) {
  const FrameHeader& header = frame->header();
  if (header.kind == FrameKind::kCheckpoint) {
    checkpoint_ = frame;
  } else if (is_key(header.kind) && header.id >= newest_key_id() && !is_abandoned(header.id)) {
    earlier_keys_ = {std::exchange(newest_key_, frame), earlier_keys_.front()};
  }
  if (!is_copy(header.kind)) add_to_stream(frame);
  if (checkpoint_ && header.on_spine() &&
      (checkpoint_id() <= newest_key_id() || is_bypassed(checkpoint_id())))
    checkpoint_ = nullptr;
}

bool FrameCache::is_bypassed(FrameId id) const {
  return std::any_of(first_after(spine_, id), spine_.end(),
                     [&](const SharedFrame& frame) { return frame->header().reference < id; });
}

void FrameCache::add_to_stream(const SharedFrame& frame) {
  const FrameHeader& header = frame->header();
  Frames& frames = header.on_spine() ? spine_ : inner_;
  frames.insert(first_after(frames, header.id), frame);
  newest_ = std::max(newest_, header.id);
  if (header.captured >= newest_captured_) newest_stamp_ = header.marks.stamp;
  newest_captured_ = std::max(newest_captured_, header.captured);
  while (!inner_.empty() && inner_.front()->header().captured < newest_captured_ - kInnerKept)
    inner_.pop_front();
  if (!header.on_spine()) return;

  spine_bytes_ += frame->bytes();
  if (term_of(header.reference) != term_of(header.id) && header.id > resumed_at_) resume(header);
  evict();
  chain_from_ = newest_spine();
  for (auto each = spine_.rbegin(); each != spine_.rend(); ++each) {
    const FrameHeader& link = (*each)->header();
    if (link.id == chain_from_ && !is_key(link.kind)) chain_from_ = link.reference;
  }
}

// A replay would follow an abandoned line to its end.
void FrameCache::resume(const FrameHeader& first) {
  resumed_at_ = first.id;
  resumed_from_ = first.reference;
  if (is_abandoned(newest_key_id())) newest_key_ = nullptr;
  abandoned_ = spine_;
  std::erase_if(abandoned_, [this](const SharedFrame& frame) { return !is_abandoned(frame->header().id); });
  erase_spine(resumed_from_, resumed_at_);
}

void FrameCache::forget_key() {
  const FrameHeader key = std::exchange(newest_key_, nullptr)->header();
  if (key.kind == FrameKind::kSharedKey) erase_spine(FrameId{raw(key.id) - 1}, FrameId{raw(key.id) + 1});
}

void FrameCache::erase_spine(FrameId after, FrameId before) {
  std::erase_if(spine_, [&](const SharedFrame& frame) {
    const bool goes = frame->header().id > after && frame->header().id < before;
    if (goes) spine_bytes_ -= frame->bytes();
    return goes;
  });
}

void FrameCache::evict() {
  const bool replays = keeps_replay_ && newest_key_ && spine_.front()->header().id <= newest_key_id();
  const SourceTime oldest =
      std::min(newest_captured_ - kSpineKept, replays ? newest_key_->header().captured : SourceTime::max());
  while (spine_.size() > 1 && (spine_.front()->header().captured < oldest || spine_bytes_ > kMaxSpineBytes)) {
    spine_bytes_ -= spine_.front()->bytes();
    spine_.pop_front();
  }
  while (!abandoned_.empty() && abandoned_.front()->header().captured < newest_captured_ - kSpineKept)
    abandoned_.pop_front();
}

bool FrameCache::has(const wire::FrameTag& tag) const {
  if (newest_key_ && newest_key_->tag() == tag) return true;
  if (tag.kind != FrameKind::kInner && is_abandoned(tag.id)) return true;
  if (tag.kind == FrameKind::kCheckpoint) return tag.id <= entry_id() || is_bypassed(tag.id);
  if (tag.kind == FrameKind::kJoinKey) return tag.id < newest_key_id();
  return find(tag.kind == FrameKind::kInner ? inner_ : spine_, tag.id) != nullptr;
}

SharedFrame FrameCache::find_key(FrameId id) const {
  for (const SharedFrame& key : earlier_keys_) {
    if (key && key->header().id == id) return key;
  }
  return id == newest_key_id() ? newest_key_ : nullptr;
}

SharedFrame FrameCache::find_spine(FrameId id) const {
  return find(spine_, id);
}

Duration FrameCache::trail(FrameId id, SourceTime now) const {
  return std::max(age_of_first_after(inner_, id, now), spine_trail(id, now));
}

Duration FrameCache::spine_trail(FrameId id, SourceTime now) const {
  return age_of_first_after(spine_, id, now);
}

Duration FrameCache::spine_age(FrameId id, SourceTime now) const {
  return id == FrameId{} ? Duration{} : spine_trail(FrameId{raw(id) - 1}, now);
}

std::vector<const FrameHeader*> FrameCache::live_spine(FrameId common) const {
  std::vector<const FrameHeader*> live;
  const auto first = common == FrameId{} ? spine_.begin() : first_after(spine_, FrameId{raw(common) - 1});
  for (auto frame = first; frame != spine_.end(); ++frame) {
    const FrameHeader& header = (*frame)->header();
    while (!live.empty() && live.back()->id > header.reference) live.pop_back();
    live.push_back(&header);
  }
  return live;
}

}  // namespace holdfast::inline core
