#pragma once

#include <algorithm>

#include "base/event.h"
#include "encoder/tree_shape.h"

namespace holdfast {

// A picture that the encoder keeps in a slot.
struct KeptPicture {
  FrameId id{};
  std::uint8_t version = 0;
  std::uint8_t slot = 0;
  std::size_t bytes = 0;  // of a spine frame, once it is made
  // The running total, so that a difference bounds the cost of reaching back.
  std::uint64_t change_before = 0;
};

// How far one way of coding a spine step has come.
class Branch {
 public:
  Branch(Strides strides, const KeptPicture& spine)
      : strides_(std::move(strides)), newest_(strides_.size() + 1, spine) {}

  // From 1. Each frame whose reference is older than a large change pays for it again, so that is a head.
  [[nodiscard]] std::size_t level_for(FrameId id, bool is_large) const {
    std::size_t level = 1;
    while (level < leaf_level() && !is_large && raw(id) - raw(newest_[level].id) < strides_[level - 1])
      ++level;
    return level;
  }

  [[nodiscard]] std::size_t leaf_level() const { return newest_.size(); }

  // On a nearly still screen a reference nearer the spine costs nothing, and more viewers have confirmed it.
  [[nodiscard]] const KeptPicture& reference_for(std::size_t level) const {
    const KeptPicture& usual = newest_[std::min(level, leaf_level() - 1)];
    return *std::ranges::find_if(newest_, [&](const KeptPicture& each) {
      return usual.change_before - each.change_before <= kFreeBytes;
    });
  }

  void keep(std::size_t level, const KeptPicture& picture) {
    std::fill(newest_.begin() + static_cast<std::ptrdiff_t>(level), newest_.end(), picture);
  }

  // For each level, the newest frame at it or nearer the spine.
  [[nodiscard]] const std::vector<KeptPicture>& kept() const { return newest_; }

 private:
  static constexpr std::uint64_t kFreeBytes = 200;

  Strides strides_;
  std::vector<KeptPicture> newest_;
};

}  // namespace holdfast
