#pragma once

#include <array>
#include <bit>
#include <cstdint>

#include "codec/source.h"

namespace holdfast {

// The shape of the encoder core's requests without its feedback: a binary tree between spine frames, with
// five slots for the spine and three for the rest. A period of 1 is a plain chain.
class ReferenceTree {
 public:
  static constexpr std::uint8_t kSpineSlots = 5;
  // It starts a new spine step, so that it is paid for once.
  static constexpr std::uint32_t kLargeChange = 30000;

  explicit ReferenceTree(unsigned period = 8) : period_(period) {}

  EncodeRequest key(FrameId id) {
    held_.fill(id);
    place_ = 0;
    return {.id = id, .kind = FrameKind::kSharedKey};
  }

  // Goes on from another encoder's frame, as after a takeover.
  EncodeRequest resume(FrameId id, FrameId reference, std::uint8_t slot) {
    held_.fill(reference);
    spine_slot_ = slot;
    return on_spine(id, FrameKind::kSpine, slot);
  }

  EncodeRequest next(FrameId id, std::uint32_t change_bytes = 0) {
    if (held_[0] == FrameId{}) return key(id);
    if (++place_ == period_ || change_bytes >= kLargeChange)
      return on_spine(id, FrameKind::kSpine, spine_slot_);
    const unsigned parent = place_ & (place_ - 1);
    return request(id, FrameKind::kInner, slot_of(parent), place_ % 2 == 0 ? slot_of(place_) : kNoSlot);
  }

  // Predicts from the oldest spine frame held, and takes its slot.
  EncodeRequest anchor(FrameId id) { return on_spine(id, FrameKind::kAnchor, next_spine_slot()); }

 private:
  [[nodiscard]] std::uint8_t next_spine_slot() const { return (spine_slot_ + 1) % kSpineSlots; }

  [[nodiscard]] std::uint8_t slot_of(unsigned place) const {
    return place == 0 ? spine_slot_ : static_cast<std::uint8_t>(kSpineSlots + std::popcount(place) - 1);
  }

  EncodeRequest on_spine(FrameId id, FrameKind kind, std::uint8_t read) {
    place_ = 0;
    spine_slot_ = next_spine_slot();
    return request(id, kind, read, spine_slot_);
  }

  EncodeRequest request(FrameId id, FrameKind kind, std::uint8_t read, std::uint8_t refresh) {
    const EncodeRequest made{id, kind, held_[read], read, refresh};
    if (refresh != kNoSlot) held_[refresh] = id;
    return made;
  }

  unsigned period_;
  unsigned place_ = 0;
  std::uint8_t spine_slot_ = 0;
  std::array<FrameId, kSlotCount> held_{};
};

}  // namespace holdfast
