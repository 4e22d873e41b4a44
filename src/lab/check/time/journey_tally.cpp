#include "lab/check/time/journey_tally.h"

#include <algorithm>

namespace holdfast::inline lab::check {

void JourneyTally::add(const std::string& link, TrueTime began, std::span<const PhaseEnd> ends,
                       bool is_in_a_fault) {
  if (ends[goal_].at == kForever) return;
  const Duration whole = ends[goal_].at - began;
  if (is_in_a_fault) return in_a_fault_.add(whole);
  Slice& slice = slices_[link][whole / 1ms];
  ++slice.count;
  slice.took.resize(phases_.size());
  TrueTime before = began;
  for (std::size_t index = 0; index < phases_.size(); ++index) {
    const auto [at, limit] = ends[index];
    if (at == kForever) continue;
    Samples& samples = phases_[index];
    samples.ended.add(at - began);
    if (limit != kForever) samples.limit.add(limit - began);
    const Duration took = std::max(at - before, Duration{});
    samples.took.add(took);
    slice.took[index] += took;
    before += took;
  }
}

void JourneyTally::merge(const JourneyTally& other) {
  for (std::size_t index = 0; index < phases_.size(); ++index) {
    for (const auto part : {&Samples::ended, &Samples::limit, &Samples::took})
      (phases_[index].*part).merge(other.phases_[index].*part);
  }
  in_a_fault_.merge(other.in_a_fault_);
  for (const auto& [link, slices] : other.slices_) {
    for (const auto& [ms, slice] : slices) {
      Slice& own = slices_[link][ms];
      own.count += slice.count;
      own.took.resize(phases_.size());
      std::ranges::transform(own.took, slice.took, own.took.begin(), std::plus{});
    }
  }
}

Journey JourneyTally::figures() const {
  Journey journey{
      .name = std::string(name_), .goal = std::string(names_[goal_]), .in_a_fault = in_a_fault_.spread_ms()};
  for (std::size_t index = 0; index < phases_.size(); ++index) {
    const Samples& samples = phases_[index];
    journey.phases.push_back({std::string(names_[index]), samples.ended.spread_ms(),
                              samples.limit.spread_ms(), samples.took.spread_ms()});
  }
  add_tail(journey);
  return journey;
}

void JourneyTally::add_tail(Journey& journey) const {
  const Figure p99 = journey.phases[goal_].ended.p99;
  if (!p99) return;
  double count = 0;
  std::vector<Duration> took(phases_.size());
  for (const auto& [link, slices] : slices_) {
    // A percentile errs upward by 0.2% at most.
    for (auto slice = slices.lower_bound(static_cast<std::int64_t>(*p99 * 0.998)); slice != slices.end();
         ++slice) {
      count += static_cast<double>(slice->second.count);
      journey.tail_by_link[link] += static_cast<double>(slice->second.count);
      std::ranges::transform(took, slice->second.took, took.begin(), std::plus{});
    }
  }
  for (auto& [link, share] : journey.tail_by_link) share /= count;
  for (std::size_t index = 0; index <= goal_; ++index)
    journey.phases[index].took_in_tail = to_seconds(took[index]) * 1000 / count;
}

}  // namespace holdfast::inline lab::check
