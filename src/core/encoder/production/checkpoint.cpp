// The producer's part while no standby is ready: copies of the picture that keep a restart's replay short.
// A recorder begins with one too, and so costs the class no key.
#include "core/encoder/production/producer.h"

namespace holdfast::inline core {
namespace {

// So checkpoints take an eighth of a core at most, and an encoder that is short of CPU makes fewer.
constexpr int kTimeToCheckpointTime = 8;

}  // namespace

bool Producer::is_checkpoint_due(Instant now) const {
  if (now < next_checkpoint_at_ || !cache_.entry() ||
      source_time(now) - cache_.entry()->header().captured < kKeySpacing + 2 * spine_period())
    return false;
  const wire::PeerHello* standby = peer_.word(now);
  const bool lacks_standby = (standby == nullptr || !standby->has_picture) && children_.load(now).members > 0;
  return (lacks_standby || children_.requests(now, {}).checkpoint) && !is_merge_wanted(now);
}

// Only one is coded at a time, and a joiner need not wait for the next.
void Producer::turn_checkpoint_into_join_key(Instant now) {
  if (planner_.newest_anchor() > keying_->id || keying_->captured < live_since(now)) return;
  keying_->kind = FrameKind::kJoinKey;
  planner_.on_join_key(keying_->id);
}

void Producer::publish_checkpoint(Instant now, const Encoded& encoded) {
  const Frame frame = seal(encoded);
  recorder_.record({.kind = EventKind::kCheckpointed,
                    .epoch = frame.header().epoch,
                    .frame = frame.header().id,
                    .checksum = frame.picture_checksum(),
                    .bytes = static_cast<std::uint32_t>(encoded.payload.size())});
  next_checkpoint_at_ = key_begun_at_ + (kTimeToCheckpointTime * (now - key_begun_at_));
  cache_.add(std::make_shared<CutFrame>(frame));
  children_.deposit_checkpoint(now);
}

}  // namespace holdfast::inline core
