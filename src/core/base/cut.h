#pragma once

#include <cstdint>
#include <set>

#include "core/base/source_clock.h"

namespace holdfast::inline core {

// A span of one epoch's clock, and so the same frames and sound in every archive and every copy.
struct Cut {
  // A captioner is so far behind the words.
  static constexpr Duration kCaptionLag = 5s;

  std::uint32_t epoch = 0;
  SourceTime from{};
  SourceTime until{};

  friend auto operator<=>(const Cut&, const Cut&) = default;
};
using Cuts = std::set<Cut>;

}  // namespace holdfast::inline core
