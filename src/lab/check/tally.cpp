#include "lab/check/tally.h"

#include <tuple>

#include "lab/check/bounds.h"
#include "lab/check/listening.h"

namespace holdfast::inline lab::check {
namespace {

constexpr std::size_t kWorstKept = 8;
// WebRTC's freeze: a gap of 3 times the mean of the last 30, and 150 ms more than it.
constexpr std::size_t kFreezeWindow = 30;
constexpr Duration kFreezeExcess = 150ms;
constexpr Duration kHitch = 150ms;
constexpr Duration kLongGap = 400ms;

void keep(std::vector<WorstCase>& worst, WorstCase candidate) {
  const auto place = std::ranges::find_if(worst, [&](const WorstCase& kept) {
    return std::tie(kept.ms, candidate.at_s, candidate.who) < std::tie(candidate.ms, kept.at_s, kept.who);
  });
  worst.insert(place, std::move(candidate));
  worst.resize(std::min(worst.size(), kWorstKept));
}

template <typename Describe>
void offer(std::vector<WorstCase>& worst, const Watch& watch, TrueTime at, Duration took, Describe describe) {
  const double ms = to_seconds(took) * 1000;
  if (worst.size() < kWorstKept || ms >= worst.back().ms) {
    keep(worst, {ms, to_seconds(at - watch.evidence.world.run.from), describe()});
  }
}

Figure least(Figure one, Figure other) {
  return one && other ? std::min(one, other) : std::max(one, other);
}

Figure ratio(std::uint64_t part, std::uint64_t whole) {
  return whole == 0 ? Figure{} : static_cast<double>(part) / static_cast<double>(whole);
}

// The longest gap that a picture from the killed relay opens, of those on the screen or on their way by then.
const Gap* gap_after_kill(const Watch& watch, const FaultNote& kill) {
  const Gap* longest = nullptr;
  for (std::size_t index = watch.gap_at(kill.from);
       index < watch.gaps.size() && watch.pictures[index].captured <= kill.from + watch.evidence.clock_error;
       ++index) {
    const Gap& gap = watch.gaps[index];
    if (watch.evidence.numbering.id_of(watch.pictures[index].relay) == RelayId{kill.id} &&
        watch.pictures[index].asked < kill.from && watch.first_refusal(gap.span) >= kill.from &&
        (longest == nullptr || length(gap.span) > length(longest->span))) {
      longest = &gap;
    }
  }
  return longest;
}

}  // namespace

void Tally::add(const Watch& watch, const Pace& pace, const std::vector<TimeSpan>& owing) {
  ++sums_[kViewers];
  sums_[kWatchers] += watch.pictures.empty() ? 0 : 1;
  sums_[kFrames] += watch.pictures.size();
  sums_[kPacedFrames] += pace.frames;
  sums_[kPacedUs] += pace.time.count();
  fps_min_ = least(fps_min_, pace.fps());
  for (const Picture& picture : watch.pictures) {
    samples_[kDelay].add(picture.at - picture.captured);
  }
  for (const Wait& wait : watch.waits) {
    if (wait.is_first_picture) {
      samples_[kJoin].add(length(wait.span));
      offer(worst_joins_, watch, wait.span.from, length(wait.span), [&] { return watch.subject.name; });
    }
  }
  for (const Pace::CatchUp& catching : pace.catch_ups) {
    samples_[kCatchUp].add(catching.took);
  }
  // One that is still out when the run ends counts until then. One that leaves first tells nothing.
  for (const TimeSpan& spell : owing) {
    if (spell.from < watch.until &&
        (spell.until <= watch.until || watch.until == watch.evidence.world.run.until)) {
      samples_[kRejoin].add(std::min(spell.until, watch.until) - spell.from);
    }
  }
  add_gaps(watch);
  add_raw_gaps(watch);
  add_failovers(watch);
  add_bytes(watch);
  if (!watch.evidence.stream.sound.is_empty()) {
    add_sound(watch);
  }
}

void Tally::add_gaps(const Watch& watch) {
  bool noticed = false;
  Duration recent{};
  for (std::size_t index = 0; index < watch.gaps.size(); ++index) {
    const Gap& gap = watch.gaps[index];
    samples_[kNetGap].add(gap.net);
    if (!gap.is_return()) {
      samples_[kRecoveryGap].add(gap.net);
      offer(worst_gaps_, watch, gap.span.from, gap.net, [&] { return watch.describe_gap(index); });
    }
    noticed = noticed || gap.net > kNoticeableGap;
    if (index > 0) {
      const Duration mean = recent / static_cast<int>(std::min(index, kFreezeWindow));
      sums_[kFreezes] += gap.net >= std::max(3 * mean, mean + kFreezeExcess) ? 1 : 0;
    }
    recent += gap.net - (index >= kFreezeWindow ? watch.gaps[index - kFreezeWindow].net : Duration{});
  }
  sums_[kNoticed] += noticed ? 1 : 0;
}

void Tally::add_raw_gaps(const Watch& watch) {
  // The interval is rounded down, and a gap of exactly 1.5 is even.
  const Duration even = (watch.evidence.stream.capture_interval + 1us) * 3 / 2;
  const Gap* longest = nullptr;
  for (std::size_t index = 0; index < watch.gaps.size(); ++index) {
    if (const Gap& gap = watch.gaps[index]; gap.is_raw) {
      samples_[kRawGap].add(length(gap.span));
      sums_[kRawUs] += length(gap.span).count();
      sums_[kUnevenUs] += length(gap.span) > even ? length(gap.span).count() : 0;
      ages_.add(gap.span.from - watch.pictures[index].captured, length(gap.span));
      longest = longest == nullptr || length(gap.span) > length(longest->span) ? &gap : longest;
    }
  }
  if (longest != nullptr) {
    sums_[kHitchedRaw] += length(longest->span) > kHitch ? 1 : 0;
    sums_[kNoticedRaw] += length(longest->span) > kNoticeableGap ? 1 : 0;
    sums_[kFrozenRaw] += length(longest->span) > kLongGap ? 1 : 0;
    offer(worst_raw_gaps_, watch, longest->span.from, length(longest->span),
          [&] { return watch.describe_gap(longest - watch.gaps.data()); });
  }
}

void Tally::add_failovers(const Watch& watch) {
  for (const FaultNote* fault : watch.evidence.world.all_server_faults) {
    if (fault->kind != FaultKind::kKill || fault->target != FaultTarget::kRelay) {
      continue;
    }
    if (const Gap* gap = gap_after_kill(watch, *fault); gap != nullptr && gap->is_raw) {
      samples_[kFailover].add(length(gap->span));
      offer(worst_failovers_, watch, gap->span.from, length(gap->span),
            [&] { return watch.describe_gap(gap - watch.gaps.data()); });
    }
  }
}

// It watches from its first picture until it leaves, except from a refusal to the next picture.
void Tally::add_bytes(const Watch& watch) {
  if (!watch.pictures.empty()) {
    std::vector<TimeSpan> refused;
    for (const TrueTime at : watch.refusals) {
      const auto next = std::ranges::lower_bound(watch.pictures, at, {}, &Picture::at);
      refused.push_back({at, next == watch.pictures.end() ? kForever : next->at});
    }
    for (const TimeSpan& span : SpanSet(std::move(refused)).holes({watch.pictures.front().at, watch.until})) {
      sums_[kWatchedUs] += length(span).count();
      sums_[kChainBytes] += watch.subject.described == nullptr ? 0
                                                               : watch.evidence.stream.chain_bytes(span) +
                                                                     watch.evidence.stream.sound.bytes(span);
    }
  }
  sums_[kSentBytes] += watch.subject.described == nullptr ? 0 : watch.subject.described->sent_bytes;
  for (const Life& life : watch.subject.lives) {
    for (const Trace* trace : life.at_relays) {
      sums_[kKeyBytes] += trace->key_bytes;
      sums_[kOtherBytes] += trace->other_bytes;
    }
  }
}

void Tally::add_sound(const Watch& watch) {
  const Listening listening(watch);
  ++sums_[kListeners];
  for (const Hole& hole : listening.holes()) {
    ++sums_[kHoles];
    sums_[kMissingUs] += hole.missing.count();
    offer(worst_holes_, watch, hole.at, hole.missing, [&] { return watch.subject.name; });
  }
  listening.add_skew(skews_);
}

SoundFigures Tally::sound_figures() const {
  if (sums_[kListeners] == 0 || sums_[kWatchedUs] == 0) {
    return {};
  }
  const double minutes = static_cast<double>(sums_[kWatchedUs]) / 60e6;
  return {.holes_per_min = static_cast<double>(sums_[kHoles]) / minutes,
          .missing_ms_per_min = static_cast<double>(sums_[kMissingUs]) / 1000 / minutes,
          .skew_ms = skews_.spread_ms(),
          .worst_holes = worst_holes_};
}

void Tally::merge(const Tally& other) {
  for (std::size_t index = 0; index < kSumCount; ++index) {
    sums_.at(index) += other.sums_.at(index);
  }
  for (std::size_t index = 0; index < kSampleCount; ++index) {
    samples_.at(index).merge(other.samples_.at(index));
  }
  ages_.merge(other.ages_);
  skews_.merge(other.skews_);
  fps_min_ = least(fps_min_, other.fps_min_);
  for (const auto list : {&Tally::worst_gaps_, &Tally::worst_raw_gaps_, &Tally::worst_joins_,
                          &Tally::worst_failovers_, &Tally::worst_holes_}) {
    for (const WorstCase& worst : other.*list) {
      keep(this->*list, worst);
    }
  }
}

Figures Tally::figures() const {
  return {.viewers = sums_[kViewers],
          .frames_displayed = sums_[kFrames],
          .fps_min = fps_min_,
          .fps_mean = ratio(sums_[kPacedFrames] * 1'000'000, sums_[kPacedUs]),
          .bytes_ratio = sums_[kSentBytes] == 0 ? Figure{} : ratio(sums_[kSentBytes], sums_[kChainBytes]),
          .share_over_250ms = ratio(sums_[kNoticed], sums_[kWatchers]),
          .net_gap_ms = samples_[kNetGap].spread_ms(),
          .recovery_gap_ms = samples_[kRecoveryGap].spread_ms(),
          .raw_gap_ms = samples_[kRawGap].spread_ms(),
          .share_raw_over_150ms = ratio(sums_[kHitchedRaw], sums_[kWatchers]),
          .share_raw_over_250ms = ratio(sums_[kNoticedRaw], sums_[kWatchers]),
          .share_raw_over_400ms = ratio(sums_[kFrozenRaw], sums_[kWatchers]),
          .age_ms = ages_.spread_ms(),
          .uneven_share = ratio(sums_[kUnevenUs], sums_[kRawUs]),
          .delay_ms = samples_[kDelay].spread_ms(),
          .join_ms = samples_[kJoin].spread_ms(),
          .failover_ms = samples_[kFailover].spread_ms(),
          .rejoin_ms = samples_[kRejoin].spread_ms(),
          .catch_up_ms = samples_[kCatchUp].spread_ms(),
          .sound = sound_figures(),
          .freezes = sums_[kFreezes],
          .viewer_seconds = static_cast<double>(sums_[kWatchedUs]) / 1e6,
          .sent_bytes = sums_[kSentBytes],
          .chain_bytes = sums_[kChainBytes],
          .key_piece_bytes = sums_[kKeyBytes],
          .other_piece_bytes = sums_[kOtherBytes],
          .worst_gaps = worst_gaps_,
          .worst_raw_gaps = worst_raw_gaps_,
          .worst_joins = worst_joins_,
          .worst_failovers = worst_failovers_};
}

}  // namespace holdfast::inline lab::check
