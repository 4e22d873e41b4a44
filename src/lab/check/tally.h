#pragma once

#include "lab/check/histogram.h"
#include "lab/check/pace.h"

namespace holdfast::inline lab::check {

// Sums viewers up into the figures of a report. Any order of adding and merging gives the same figures.
class Tally {
 public:
  // `owing` is from each loss of its relay until it was a member again.
  void add(const Watch& watch, const Pace& pace, const std::vector<TimeSpan>& owing);
  void merge(const Tally& other);
  [[nodiscard]] Figures figures() const;

 private:
  void add_gaps(const Watch& watch);
  void add_raw_gaps(const Watch& watch);
  void add_failovers(const Watch& watch);
  void add_bytes(const Watch& watch);
  void add_sound(const Watch& watch);
  [[nodiscard]] SoundFigures sound_figures() const;

  enum Sum : std::uint8_t {
    kViewers,
    kWatchers,
    kNoticed,
    kHitchedRaw,
    kNoticedRaw,
    kFrozenRaw,
    kRawUs,
    kUnevenUs,
    kFrames,
    kFreezes,
    kWatchedUs,
    kPacedFrames,
    kPacedUs,
    kSentBytes,
    kChainBytes,
    kKeyBytes,
    kOtherBytes,
    kListeners,
    kHoles,
    kMissingUs,
    kSumCount,
  };
  enum Sample : std::uint8_t {
    kNetGap,
    kRecoveryGap,
    kRawGap,
    kDelay,
    kJoin,
    kFailover,
    kRejoin,
    kCatchUp,
    kSampleCount
  };

  std::array<std::uint64_t, kSumCount> sums_{};
  std::array<Histogram, kSampleCount> samples_;
  AgeHistogram ages_;
  AgeHistogram skews_;
  Figure fps_min_;
  std::vector<WorstCase> worst_gaps_;
  std::vector<WorstCase> worst_raw_gaps_;
  std::vector<WorstCase> worst_joins_;
  std::vector<WorstCase> worst_failovers_;
  std::vector<WorstCase> worst_holes_;
};

}  // namespace holdfast::inline lab::check
