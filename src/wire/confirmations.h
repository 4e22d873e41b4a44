#pragma once

#include <array>
#include <bit>

#include "base/ids.h"

namespace holdfast {

// The frames that a viewer has confirmed among the last 128 captures up to its newest, and which version of
// each.
struct Confirmations {
  static constexpr std::uint64_t kSpan = 128;

  std::uint32_t withdrawals = 0;  // how often it has lost every picture
  Epoch epoch{};
  FrameId newest{};
  // Three fields of two words, in which bit n stands for the frame n captures before `newest`: whether it is
  // confirmed, and the low and the high bit of its version.
  std::array<std::uint64_t, 6> bits{};

  [[nodiscard]] bool has(FrameId id) const { return test(kConfirmed, id); }

  [[nodiscard]] std::uint8_t version_of(FrameId id) const {
    return (test(kVersionLow, id) ? 1 : 0) + (test(kVersionHigh, id) ? 2 : 0);
  }

  void add(FrameId id, std::uint8_t version = 0) {
    if (id > newest) advance_to(id);
    set(kConfirmed, id);
    if ((version & 1U) != 0) set(kVersionLow, id);
    if ((version & 2U) != 0) set(kVersionHigh, id);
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
  // The first word of each field.
  static constexpr std::size_t kConfirmed = 0;
  static constexpr std::size_t kVersionLow = 2;
  static constexpr std::size_t kVersionHigh = 4;

  [[nodiscard]] bool test(std::size_t field, FrameId id) const {
    const std::uint64_t back = raw(newest) - raw(id);
    return id <= newest && back < kSpan && ((bits[field + back / 64] >> (back % 64)) & 1U) != 0;
  }

  void set(std::size_t field, FrameId id) {
    const std::uint64_t back = raw(newest) - raw(id);
    if (back < kSpan) bits[field + back / 64] |= std::uint64_t{1} << (back % 64);
  }

  void advance_to(FrameId id) {
    const std::uint64_t ahead = raw(id) - raw(newest);
    for (const std::size_t field : {kConfirmed, kVersionLow, kVersionHigh}) {
      const std::uint64_t low = bits[field];
      const std::uint64_t high = bits[field + 1];
      bits[field] = ahead < 64 ? low << ahead : 0;
      bits[field + 1] = ahead < 64      ? (high << ahead) | (low >> (64 - ahead))
                        : ahead < kSpan ? low << (ahead - 64)
                                        : 0;
    }
    newest = id;
  }
};

}  // namespace holdfast
