#pragma once

#include <algorithm>

#include "core/base/ids.h"
#include "core/base/source_clock.h"

namespace holdfast::inline core {

// One spell of one encoder's lead. Its term is the source's time when it began, above two bits of the
// encoder's generation and one of its slot. So a later run has a higher term even if nobody remembers the
// earlier ones, and two hosts that lose one leader do not begin the same term.
struct Run {
  Epoch epoch{};  // zero is "none"
  Term term{};
  std::uint32_t generation = 0;

  friend bool operator==(const Run&, const Run&) = default;

  static void fields(auto& io, auto& self) {
    io.fixed(self.epoch);
    io.number(self.term);
    io.number(self.generation);
  }
};

inline constexpr Duration kTermTick = 100ms;
inline constexpr std::uint32_t kTermsPerTick = 8;

constexpr Term term_at(SourceTime time) {
  const std::int64_t ticks = std::clamp<std::int64_t>(time / kTermTick, 0, INT32_MAX / kTermsPerTick);
  return Term{static_cast<std::uint32_t>(ticks) * kTermsPerTick};
}

constexpr SourceTime start_of(Term term) {
  return raw(term) / kTermsPerTick * kTermTick;
}

constexpr std::uint32_t slot_of(Term term) {
  return raw(term) % 2;
}

// `known` can be ahead of the clock, if that has stood still.
constexpr Term next_term(SourceTime now, Term known, std::uint32_t slot, std::uint32_t generation = 0) {
  const std::uint32_t tick = std::max(raw(term_at(now)), (raw(known) / kTermsPerTick + 1) * kTermsPerTick);
  return Term{tick + ((2 * generation + slot) % kTermsPerTick)};
}

constexpr bool have_same_encoder(const Run& one, const Run& other) {
  return one.epoch == other.epoch && slot_of(one.term) == slot_of(other.term) &&
         one.generation == other.generation;
}

}  // namespace holdfast::inline core
