#pragma once

#include <array>

#include "core/base/time.h"

namespace holdfast::inline core {

// How long a queue the relay has lately made at its own link. All its viewers meet that one, so it tells
// nothing of their paths.
class OwnBacklog {
 public:
  void note(Instant now, Instant empty_at) { empty_at_.at(slot_of(now)) = empty_at; }
  // Too long ago, it is taken to be none.
  [[nodiscard]] Duration at(Instant then) const {
    const Duration backlog = empty_at_.at(slot_of(then)) - then;
    return backlog > Duration{} && backlog < kSlice * kSlices / 2 ? backlog : Duration{};
  }

 private:
  static constexpr Duration kSlice = 2ms;
  static constexpr std::int64_t kSlices = 256;

  static std::size_t slot_of(Instant at) {
    return static_cast<std::size_t>(at.time_since_epoch() / kSlice) % kSlices;
  }

  std::array<Instant, kSlices> empty_at_{};
};

}  // namespace holdfast::inline core
