#pragma once

#include <array>
#include <deque>
#include <vector>

#include "core/repair/cut_frame.h"
#include "core/repair/sound_track.h"

namespace holdfast::inline core {

// The recent frames of one epoch, in the order of their ids, and its newest key.
class FrameCache {
 public:
  static constexpr Duration kSpineKept = 30s;
  static constexpr Duration kInnerKept = 4500ms;
  static constexpr std::size_t kMaxSpineBytes = std::size_t{64} << 20;

  explicit FrameCache(Epoch epoch = {}) : epoch_(epoch) {}

  void add(const SharedFrame& frame);
  void forget_key();
  // Keeps the spine back to the newest key, within the cap on bytes, so that an encoder can replay it.
  void keep_replay(bool keeps) { keeps_replay_ = keeps; }
  [[nodiscard]] bool has(const wire::FrameTag& tag) const;

  // Whether a later term went on from before this frame.
  [[nodiscard]] bool is_abandoned(FrameId id) const { return id > resumed_from_ && id < resumed_at_; }
  [[nodiscard]] Epoch epoch() const { return epoch_; }
  [[nodiscard]] const std::deque<SharedFrame>& spine() const { return spine_; }
  [[nodiscard]] const std::deque<SharedFrame>& inner() const { return inner_; }
  // What the newest term has taken off the spine. Viewers may have shown it, so a recorder wants it.
  [[nodiscard]] const std::deque<SharedFrame>& abandoned() const { return abandoned_; }
  [[nodiscard]] const SharedFrame& newest_key() const { return newest_key_; }
  [[nodiscard]] FrameId newest_key_id() const { return newest_key_ ? newest_key_->header().id : FrameId{}; }
  // Only while it is newer than that key, and the spine goes on from it.
  [[nodiscard]] const SharedFrame& checkpoint() const { return checkpoint_; }
  [[nodiscard]] FrameId checkpoint_id() const { return checkpoint_ ? checkpoint_->header().id : FrameId{}; }
  // Where an encoder that has no picture begins.
  [[nodiscard]] const SharedFrame& entry() const { return checkpoint_ ? checkpoint_ : newest_key_; }
  [[nodiscard]] FrameId entry_id() const { return std::max(checkpoint_id(), newest_key_id()); }
  // The newest key or one of the two before, which a viewer may have begun to fetch from another relay.
  [[nodiscard]] SharedFrame find_key(FrameId id) const;
  [[nodiscard]] FrameId newest() const { return newest_; }
  [[nodiscard]] FrameId newest_spine() const {
    return spine_.empty() ? FrameId{} : spine_.back()->header().id;
  }
  [[nodiscard]] SharedFrame find_spine(FrameId id) const;
  // The oldest frame from which the cached spine leads to the newest.
  [[nodiscard]] FrameId chain_from() const { return chain_from_; }
  [[nodiscard]] SourceTime newest_captured() const { return newest_captured_; }
  [[nodiscard]] const SenderStamp& newest_stamp() const { return newest_stamp_; }
  [[nodiscard]] std::size_t mean_spine_bytes() const {
    return spine_.empty() ? 0 : spine_bytes_ / spine_.size();
  }

  // The age of the first frame, or spine frame, after `id`. Zero if there is none.
  [[nodiscard]] Duration trail(FrameId id, SourceTime now) const;
  [[nodiscard]] Duration spine_trail(FrameId id, SourceTime now) const;
  // The age of the first spine frame from `id` on.
  [[nodiscard]] Duration spine_age(FrameId id, SourceTime now) const;

  // The spine from `common` on, without the frames that an anchor or a shared key has bypassed.
  [[nodiscard]] std::vector<const FrameHeader*> live_spine(FrameId common) const;

  // The epoch's last sound is kept beside its frames.
  SoundTrack& sound() { return sound_; }
  [[nodiscard]] const SoundTrack& sound() const { return sound_; }

 private:
  void add_to_stream(const SharedFrame& frame);
  [[nodiscard]] bool is_bypassed(FrameId id) const;
  void resume(const FrameHeader& first);
  void erase_spine(FrameId after, FrameId before);
  void evict();

  Epoch epoch_;
  std::deque<SharedFrame> spine_;
  std::deque<SharedFrame> inner_;
  std::deque<SharedFrame> abandoned_;
  SharedFrame newest_key_;
  std::array<SharedFrame, 2> earlier_keys_;
  SharedFrame checkpoint_;
  std::size_t spine_bytes_ = 0;
  FrameId newest_{};
  SourceTime newest_captured_{};
  SenderStamp newest_stamp_;
  FrameId chain_from_{};
  FrameId resumed_at_{};  // the first frame of the newest term, and its reference
  FrameId resumed_from_{};
  bool keeps_replay_ = false;
  SoundTrack sound_;
};

}  // namespace holdfast::inline core
