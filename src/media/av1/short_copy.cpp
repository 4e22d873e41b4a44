#include "media/av1/short_copy.h"

#include <iterator>
#include <utility>

namespace holdfast::inline media {
namespace {

constexpr Duration kLongestPause = 3s;
// Several hellos each way.
constexpr Duration kAnswerTime = 1500ms;
// The file has under three times its size by then, so a next lecture is not held back for long.
constexpr std::uint32_t kStretchesToWaitFor = 32;

std::uint32_t count_of(ShortCopy::Stretches own) {
  return static_cast<std::uint32_t>(own.size());
}

}  // namespace

void ShortCopy::on_leader(Instant now, const RecordingPlace& leaders) {
  leaders_ = leaders;
  heard_at_ = now;
  if (leaders.copy.mark != 0) marks_[leaders.copy.stretches] = leaders.copy.mark;
  if (leaders.recording.read != 0) marks_[leaders.recording.stretches] = leaders.recording.read;
}

void ShortCopy::on_size(Instant now, std::int64_t bytes) {
  if (std::exchange(bytes_, bytes) != bytes) grew_at_ = now;
}

// The widest gap is halved first, since the leader may not be there for all of them.
std::uint32_t ShortCopy::question(Stretches own) const {
  auto known = marks_.find(count_of(own));
  if (known == marks_.end()) return count_of(own);
  std::uint32_t widest = 1;
  std::uint32_t middle = 0;
  for (auto next = std::next(known); next != marks_.end(); known = next++) {
    if (next->first - known->first <= widest) continue;
    widest = next->first - known->first;
    middle = known->first + (widest / 2);
  }
  return middle;
}

bool ShortCopy::is_confirmed(Stretches own) const {
  const auto known = marks_.find(count_of(own));
  return !own.empty() && known != marks_.end() && known->second == own.back();
}

bool ShortCopy::is_unanswered(Instant now, Stretches own) const {
  return marks_.upper_bound(count_of(own)) == marks_.begin() && now - asked_at_ < kAnswerTime;
}

bool ShortCopy::may_be_copy(Instant now, Stretches own) const {
  if (own.empty() || count_of(own) >= leaders_.recording.stretches) return false;
  const auto beyond = marks_.upper_bound(count_of(own));
  if (beyond == marks_.begin()) return is_unanswered(now, own);
  if (const auto [count, mark] = *std::prev(beyond); count == 0 || own[count - 1] != mark) return false;
  if (is_confirmed(own) || now - heard_at_ < kLongestPause) return true;
  return now - grew_at_ < kLongestPause && beyond != marks_.end() &&
         beyond->first - count_of(own) <= kStretchesToWaitFor;
}

}  // namespace holdfast::inline media
