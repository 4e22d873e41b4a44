#include "core/tape/copy_choice.h"

#include <utility>

#include "core/base/random.h"

namespace holdfast::inline core {
namespace {

// A new copy's first segment takes 5 s, and its maker must first read the archive.
constexpr int kStalledTurns = 15;
// While the archive does not grow, the other may be coding a whole lecture again.
constexpr int kPatience = 60;
constexpr double kSecondsBehind = 10;

}  // namespace

std::optional<std::uint32_t> CopyChoice::choose(const CopyState& own, std::span<const CopyState> others,
                                                bool is_settling) {
  // So that each recorder codes as many lectures.
  const auto rank = [this](const CopyState& each) {
    return std::pair(each.is_whole, Random(raw(lecture_) ^ Random(each.recorder).next()).next());
  };
  const bool has_grown = std::exchange(digest_, own.digest) != own.digest;
  const CopyState* best = nullptr;
  for (const CopyState& other : others) {
    Record& record = records_[other.recorder];
    const bool has_moved = std::exchange(record.seconds, other.seconds) != other.seconds;
    record.stalled = has_moved || !other.is_coding ? 0 : record.stalled + (has_grown ? kPatience : 1);
    record.shunned = std::max(record.shunned - 1, 0);
    const double lead = other.seconds - own.seconds;
    const bool goes_first = lead > kSecondsBehind || (lead >= -kSecondsBehind && rank(other) > rank(own));
    const bool will_do = other.is_whole ? other.digest == own.digest || is_settling
                                        : other.is_coding && record.stalled < kStalledTurns * kPatience &&
                                              (!own.is_coding || goes_first);
    if (will_do && record.shunned == 0 && (best == nullptr || rank(other) > rank(*best))) best = &other;
  }
  return best != nullptr ? std::optional(best->recorder) : std::nullopt;
}

void CopyChoice::note_fetch(std::uint32_t recorder, bool has_worked) {
  Record& record = records_[recorder];
  record.failures = has_worked ? 0 : std::min(record.failures + 1, 6);
  // Its copy may just have been replaced.
  if (record.failures > 1) record.shunned = 1 << (2 * record.failures);
}

}  // namespace holdfast::inline core
