#pragma once

#include "lab/check/time/journey_tally.h"
#include "lab/check/watch.h"

namespace holdfast::inline lab::check {

// Times each phase of the viewers' frames, joins and failovers.
class Stopwatch {
 public:
  Stopwatch();

  // Of a viewer whom the notes describe.
  void add(const Watch& watch);
  void merge(const Stopwatch& other);
  // After all of a lecture's viewers are added and merged.
  void close_lecture();
  void write_to(const World& whole, TimeTable& table) const;

 private:
  struct RelayFrames {
    std::vector<std::uint32_t>
        last_held_us;  // by frame, in the present lecture. Zero if nobody got it there.
    Histogram last_held;
    std::uint64_t delivered = 0;
  };

  void add_frames(const Watch& watch, const Life& life);
  void add_join(const Watch& watch, const Wait& wait);
  void add_failover(const Watch& watch, const FaultNote& kill);

  JourneyTally small_frames_;
  JourneyTally large_frames_;
  JourneyTally joins_;
  JourneyTally failovers_;
  std::map<RelayId, RelayFrames> relays_;
};

}  // namespace holdfast::inline lab::check
