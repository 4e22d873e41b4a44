#pragma once

#include <array>
#include <bit>

#include "base/ids.h"

namespace holdfast {

// The frames that a viewer has confirmed among the last 128 captures up to its newest.
struct Confirmations {
  static constexpr std::uint64_t kSpan = 128;

  std::uint32_t withdrawals = 0;  // how often it has lost every picture
  Epoch epoch{};
  FrameId newest{};
  std::array<std::uint64_t, 2> bits{};  // bit n stands for the frame n captures before `newest`

  [[nodiscard]] bool has(FrameId id) const {
    const std::uint64_t back = raw(newest) - raw(id);
    return id <= newest && back < kSpan && ((bits[back / 64] >> (back % 64)) & 1U) != 0;
  }

  void add(FrameId id) {
    if (id > newest) {
      const std::uint64_t ahead = raw(id) - raw(newest);
      if (ahead >= kSpan) {
        bits = {};
      } else if (ahead >= 64) {
        bits = {0, bits[0] << (ahead - 64)};
      } else {
        bits = {bits[0] << ahead, (bits[1] << ahead) | (bits[0] >> (64 - ahead))};
      }
      newest = id;
    }
    const std::uint64_t back = raw(newest) - raw(id);
    if (back < kSpan) bits[back / 64] |= std::uint64_t{1} << (back % 64);
  }

  // Calls `each` with every frame that is here and not in `known`, which is of the same epoch.
  template <typename Each>
  void for_each_beyond(Confirmations known, Each each) const {
    if (known.newest > newest) known = {};
    const bool had_newest = known.has(newest);
    known.add(newest);
    if (!had_newest) known.bits[0] &= ~std::uint64_t{1};
    for (std::size_t word = 0; word < bits.size(); ++word) {
      for (std::uint64_t fresh = bits[word] & ~known.bits[word]; fresh != 0; fresh &= fresh - 1) {
        const std::uint64_t back = word * 64 + static_cast<std::uint64_t>(std::countr_zero(fresh));
        if (back < raw(newest)) each(FrameId{raw(newest) - back});
      }
    }
  }
};

}  // namespace holdfast
