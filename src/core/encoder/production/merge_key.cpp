// The producer's part when two leaders merge: one shared key, made while both lines still play.
#include <utility>

#include "core/encoder/production/producer.h"

namespace holdfast::inline core {
namespace {

// Two inputs may be so far out of step for good, and their lines must still merge.
constexpr Duration kOutOfStep = 1s;

}  // namespace

bool Producer::is_merge_wanted(Instant now) const {
  return !needs_shared_key_ && !has_new_size_ && children_.requests(now, {}).merge;
}

// An input that the split had cut off comes back with its old picture.
bool Producer::is_stale_beside_rival(Instant now, const Capture& capture) {
  return std::ranges::any_of(children_.list(), [&](const auto& child) {
    if (!child->is_heard(now) || child->progress()->run.term == term_) return false;
    SenderStamp shown = child->progress()->newest_stamp;
    source_.note_shown(newest_captured_at(*child), shown, /*is_standby=*/false);
    shown.time -= kOutOfStep;
    return source_.is_before(capture.stamp, shown);
  });
}

// The frame after it pays for all that has changed since, so it is begun only when it need not wait.
void Producer::start_merge_key(Instant now, const Capture& capture) {
  if (is_making_key() || mending_ != Mending::kNone || fence_.lacks_quorum(now) ||
      now + std::min(key_takes_, kKeyLead) < fence_.likely_opens_at(now) ||
      is_stale_beside_rival(now, capture))
    return;
  keying_ = {.epoch = cache_.epoch(),
             .id = capture.id,
             .captured = source_time(capture.at),
             .codec = source_.format().codec,
             .kind = FrameKind::kSharedKey,
             .marks = {.stamp = capture.stamp}};
  key_begun_at_ = now;
  source_.encode_merge_key(now, capture.id);
}

bool Producer::lacks_room_for_merge_key() const {
  return window_ && window_->must_key_wait(held_key_->payload.size());
}

void Producer::release_merge_key(Instant now) {
  if (now - held_since_ > kKeyLead || !is_merge_wanted(now)) {
    discard(*std::exchange(held_key_, {}));
  } else if (now >= fence_.limiter().opens_at() && fence_.seek_votes(now) && !encoding_ &&
             !lacks_room_for_merge_key()) {
    publish_merge_key(now);
  }
}

// The key begins a run that is later than both lines. The stream goes on from it once the replica has decoded
// it.
void Producer::publish_merge_key(Instant now) {
  Term known = term_;
  for (const auto& child : children_.list()) {
    if (child->is_heard(now) && child->progress()->run.epoch == cache_.epoch())
      known = std::max(known, child->progress()->run.term);
  }
  change_term(now, std::max(known, children_.requests(now, {}).least_term));
  source_.renumber(frame_id(term_, newest_capture_));

  Encoded key = *std::exchange(held_key_, {});
  key.is_join_key = false;
  encoding_ = std::exchange(keying_, {});
  newest_shared_key_ = key.id = encoding_->id = frame_id(term_, capture_of(key.id));
  encoding_->serial = ++serial_;
  recorder_.record({.kind = EventKind::kCaptured,
                    .epoch = cache_.epoch(),
                    .frame = key.id,
                    .count = static_cast<std::uint32_t>((source_time(now) - encoding_->captured).count())});
  planner_.resume(key.id, 0);
  merged_at_ = now;
  publish(now, key);
  mending_ = Mending::kDue;
}

}  // namespace holdfast::inline core
