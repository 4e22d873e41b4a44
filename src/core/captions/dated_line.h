#pragma once

#include <algorithm>

#include "core/wire/captions.h"

namespace holdfast::inline core {

inline constexpr std::uint32_t kMostLinesRedated = 128;

struct DatedLine {
  wire::CaptionLine line;
  Instant posted_at;
};

// A line that has waited in a socket is older than it says, and a recorder goes by its age. So each copy of
// it, or of a later line, that has come sooner dates it again.
void redate(auto& lines, Instant now, const wire::CaptionLine& copy) {
  for (std::size_t at = lines.size() - std::min<std::size_t>(lines.size(), kMostLinesRedated);
       at < lines.size(); ++at) {
    DatedLine& each = lines[at];
    if (copy.epoch != 0 && each.line.epoch == copy.epoch && each.line.posted <= copy.posted)
      each.posted_at = std::min(each.posted_at, now - copy.age - (copy.posted - each.line.posted));
  }
}

}  // namespace holdfast::inline core
