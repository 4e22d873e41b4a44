#pragma once

#include <array>
#include <cstdint>

#include "core/base/event.h"
#include "core/base/ids.h"
#include "core/base/invariant.h"

namespace holdfast::inline core {

// A codec's reference slots, with whatever its user knows of the picture in each.
template <typename Picture>
class Slots {
 public:
  [[nodiscard]] const Picture& operator[](std::uint8_t slot) const {
    invariant(slot < kSlotCount, "the slot read exists");
    return pictures_[slot];
  }

  // A key fills every slot. Any other frame fills the one that it names, if any.
  void store(FrameKind kind, std::uint8_t refresh_slot, const Picture& picture) {
    if (is_key(kind)) {
      pictures_.fill(picture);
    } else if (refresh_slot != kNoSlot) {
      invariant(refresh_slot < kSlotCount, "the slot refreshed exists");
      pictures_[refresh_slot] = picture;
    }
  }

  // For an encoder that goes on from another's picture.
  void keep_only(std::uint8_t slot, const Picture& picture) {
    invariant(slot < kSlotCount, "the slot resumed from exists");
    pictures_ = {};
    pictures_[slot] = picture;
  }

 private:
  std::array<Picture, kSlotCount> pictures_{};
};

// A picture as a decoder holds it. Its frame's id alone does not say what it was decoded over.
struct HeldPicture {
  FrameId id{};
  std::uint64_t checksum = 0;
};

}  // namespace holdfast::inline core
