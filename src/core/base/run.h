#pragma once

#include <algorithm>

#include "core/base/ids.h"
#include "core/base/source_clock.h"

namespace holdfast::inline core {

// One spell of one encoder's lead. Its term is the source's time when it began, with the encoder's index as
// the low bit. So a later run has a higher term even if nobody remembers the earlier ones.
struct Run {
  Epoch epoch{};  // zero is "none"
  Term term{};

  friend bool operator==(const Run&, const Run&) = default;

  static void fields(auto& io, auto& self) {
    io.fixed(self.epoch);
    io.number(self.term);
  }
};

inline constexpr Duration kTermTick = 100ms;

constexpr Term term_at(SourceTime time) {
  return Term{static_cast<std::uint32_t>(std::clamp<std::int64_t>(time / kTermTick * 2, 0, INT32_MAX))};
}

constexpr SourceTime start_of(Term term) {
  return raw(term) / 2 * kTermTick;
}

// `known` can be ahead of the clock, if that has stood still.
constexpr Term next_term(SourceTime now, Term known, std::uint32_t encoder_index) {
  return Term{std::max(raw(term_at(now)), (raw(known) / 2 + 1) * 2) + encoder_index};
}

constexpr bool have_same_encoder(const Run& one, const Run& other) {
  return one.epoch == other.epoch && raw(one.term) % 2 == raw(other.term) % 2;
}

}  // namespace holdfast::inline core
