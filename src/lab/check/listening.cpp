#include "lab/check/listening.h"

namespace holdfast::inline lab::check {
namespace {

constexpr Duration kPacket = 20ms;
constexpr Duration kLongestWait = 25ms;  // from the start of one packet to the start of the next
constexpr Duration kSettling = 1s;

// The skew grows with time from `first`, which may be below zero.
void add_either_way(AgeHistogram& skews, Duration first, Duration lasts) {
  const Duration behind = std::clamp(-first, Duration{}, lasts);
  if (behind > Duration{}) {
    skews.add(-first - behind, behind);
  }
  if (lasts > behind) {
    skews.add(first + behind, lasts - behind);
  }
}

}  // namespace

Listening::Listening(const Watch& watch) : watch_(watch), own_blocks_(watch.own_blocked()) {
  for (const Life& life : watch.subject.lives) {
    for (const Step& step : life.own) {
      if (step.kind != EventKind::kPlayed) {
        continue;
      }
      const TrueTime captured = watch.evidence.stream.sound.captured(step.packet);
      if (played_.empty() || (step.at >= played_.back().at && captured > played_.back().captured)) {
        played_.push_back({step.at, captured});
      }
    }
  }
}

std::vector<Hole> Listening::holes() const {
  std::vector<Hole> found;
  for (auto wait = watch_.waits.begin(); wait != watch_.waits.end(); ++wait) {
    const TrueTime until = std::next(wait) == watch_.waits.end() ? watch_.until : std::next(wait)->span.from;
    if (wait->got_picture) {
      const TimeSpan watched = watch_.up_to_refusal({wait->span.until, until});
      add_holes({watched.from + kSettling, watched.until}, found);
    }
  }
  return found;
}

void Listening::add_holes(TimeSpan watched, std::vector<Hole>& holes) const {
  auto next = std::ranges::lower_bound(played_, watched.from, {}, &Played::at);
  for (TrueTime reached = watched.from; reached < watched.until; ++next) {
    const TrueTime last_ended = next == played_.begin() ? -kForever : std::prev(next)->at + kPacket;
    reached = next == played_.end() ? kForever : next->at;
    const TimeSpan silence = clip({std::min(last_ended, reached), reached}, watched);
    const bool is_between_two = last_ended - kPacket >= watched.from && reached < watched.until;
    const std::int64_t skipped =
        is_between_two ? (next->captured - std::prev(next)->captured - kPacket / 2) / kPacket : 0;
    const Duration missing = std::max(skipped * kPacket, length(silence));
    // A viewer that leaves may not have recorded its last packet.
    const Duration allowed = reached < watched.until ? kLongestWait - kPacket : kLongestWait;
    if (missing > allowed && own_blocks_.inside({silence.from - 1us, silence.until + 1us}) == Duration{}) {
      holes.push_back({silence.from, missing});
    }
    if (next == played_.end()) {
      break;
    }
  }
}

void Listening::add_skew(AgeHistogram& skews) const {
  std::size_t first = 0;
  for (auto packet = played_.begin(); packet != played_.end(); ++packet) {
    const TimeSpan playing{packet->at,
                           std::min(packet->at + kPacket,
                                    std::next(packet) == played_.end() ? kForever : std::next(packet)->at)};
    if (own_blocks_.inside(playing) > Duration{}) {
      continue;
    }
    while (first < watch_.gaps.size() && watch_.gaps[first].span.until <= playing.from) {
      ++first;
    }
    for (std::size_t index = first;
         index < watch_.gaps.size() && watch_.gaps[index].span.from < playing.until; ++index) {
      const TimeSpan both = clip(playing, watch_.gaps[index].span);
      add_either_way(skews, packet->captured + (both.from - packet->at) - watch_.pictures[index].captured,
                     length(both));
    }
  }
}

}  // namespace holdfast::inline lab::check
