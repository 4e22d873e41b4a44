#pragma once

#include <array>
#include <bit>

#include "core/base/ids.h"

namespace holdfast::inline core {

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
    if (id > newest) advance_to(id);
    const std::uint64_t back = raw(newest) - raw(id);
    if (back < kSpan) bits[back / 64] |= std::uint64_t{1} << (back % 64);
  }

  // Calls `each` with every frame that is here and not in `known`, which is of the same epoch.
  template <typename Each>
  void for_each_beyond(Confirmations known, Each each) const {
    if (known.newest > newest) known = {};
    if (known.newest < newest) known.advance_to(newest);
    for (std::size_t word = 0; word < 2; ++word) {
      for (std::uint64_t fresh = bits[word] & ~known.bits[word]; fresh != 0; fresh &= fresh - 1) {
        const std::uint64_t back = word * 64 + static_cast<std::uint64_t>(std::countr_zero(fresh));
        if (back < raw(newest)) each(FrameId{raw(newest) - back});
      }
    }
  }

 private:
  void advance_to(FrameId id) {
    const std::uint64_t ahead = raw(id) - raw(newest);
    const auto [low, high] = bits;
    bits[0] = ahead < 64 ? low << ahead : 0;
    bits[1] = ahead < 64 ? (high << ahead) | (low >> (64 - ahead)) : ahead < kSpan ? low << (ahead - 64) : 0;
    newest = id;
  }
};

}  // namespace holdfast::inline core
