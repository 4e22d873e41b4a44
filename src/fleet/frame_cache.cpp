#include "fleet/frame_cache.h"

namespace holdfast {
namespace {

using Frames = std::deque<SharedFrame>;

Frames::const_iterator first_after(const Frames& frames, FrameId id) {
  return std::partition_point(frames.begin(), frames.end(),
                              [&](const SharedFrame& frame) { return frame->header().id <= id; });
}

Duration age_of_first_after(const Frames& frames, FrameId id, SourceTime now) {
  const auto next = first_after(frames, id);
  return next == frames.end() ? Duration{} : now - (*next)->header().captured;
}

}  // namespace

void FrameCache::add(const SharedFrame& frame) {
  const FrameHeader& header = frame->header();
  if (is_key(header.kind) && header.id >= newest_key_id()) newest_key_ = frame;
  if (header.kind == FrameKind::kJoinKey) return;

  Frames& frames = header.on_spine() ? spine_ : inner_;
  frames.insert(first_after(frames, header.id), frame);
  if (header.on_spine()) spine_bytes_ += frame->bytes();
  newest_ = std::max(newest_, header.id);
  newest_captured_ = std::max(newest_captured_, header.captured);

  while (!inner_.empty() && inner_.front()->header().captured < newest_captured_ - kInnerKept)
    inner_.pop_front();
  while (spine_.size() > 1 && (spine_.front()->header().captured < newest_captured_ - kSpineKept ||
                               spine_bytes_ > kMaxSpineBytes)) {
    spine_bytes_ -= spine_.front()->bytes();
    spine_.pop_front();
  }
}

bool FrameCache::has(const wire::FrameTag& tag) const {
  if (newest_key_ && newest_key_->tag() == tag) return true;
  if (tag.kind == FrameKind::kJoinKey) return tag.id < newest_key_id();
  const Frames& frames = tag.kind == FrameKind::kInner ? inner_ : spine_;
  const auto next = first_after(frames, tag.id);
  return next != frames.begin() && (*std::prev(next))->header().id == tag.id;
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
  for (const SharedFrame& frame : spine_) {
    const FrameHeader& header = frame->header();
    if (header.id < common) continue;
    while (!live.empty() && live.back()->id > header.reference) live.pop_back();
    live.push_back(&header);
  }
  return live;
}

}  // namespace holdfast
