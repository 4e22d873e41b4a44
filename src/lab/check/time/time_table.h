#pragma once

#include <iosfwd>
#include <map>
#include <string>
#include <vector>

#include "lab/check/spread.h"

// Where a run's time went. It judges nothing.
namespace holdfast::inline lab {

// Times are in milliseconds.
struct Phase {
  std::string name;
  Spread ended;  // after the journey's start
  Spread limit;  // the same, with no loss, queue or wait
  Spread took;   // after the phase before
  Figure took_in_tail;
};

// All the frames, joins or failovers of a run. Its tail is the 1% that reached the goal last.
struct Journey {
  std::string name;
  std::vector<Phase> phases;
  std::string goal;
  std::map<std::string, double> tail_by_link;  // shares
  Spread in_a_fault;  // to the goal, for those that one touched and the rest leave out
};

// Means over the run, in cores, of all the processes of that name.
struct HostTime {
  std::string name;
  double computing = 0;
  double in_kernel = 0;
  double kept_from_a_core = 0;
  double on_disk = 0;
  double stolen_share = 0;  // of its machine's cores, by a hypervisor
  double wakeups_per_s = 0;
};

struct RelayTail {
  std::string name;
  Spread last_viewer_held;  // over its frames
  double frames_per_s = 0;  // that its viewers got
  std::size_t faults = 0;
};

struct TimeTable {
  std::vector<Journey> journeys;
  Spread last_viewer_held;        // over relays and frames
  std::vector<RelayTail> relays;  // the last first
  std::vector<HostTime> hosts;
};

// As Markdown.
void print_time_table(const TimeTable& table, std::ostream& out);

}  // namespace holdfast::inline lab
