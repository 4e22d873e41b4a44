#pragma once

#include <filesystem>
#include <iosfwd>
#include <optional>
#include <string>

#include "lab/check/report.h"

// The random fault search. A seed makes one small scenario, and runs it in simulated time.
namespace holdfast::inline lab {

struct SearchOptions {
  std::uint64_t first_seed = 1;
  std::uint64_t seeds = 100;
  // The seeds are dealt in turn to so many machines, of which this is the one with that index.
  unsigned shards = 1;
  unsigned shard = 0;
  unsigned jobs = 1;
  bool real_quic = false;
  bool safety_only = false;      // checks 5 to 8, 11 and 12, which promise timing, fail no seed
  std::filesystem::path folder;  // if given, takes the scenario of each seed that fails
  bool shrink = false;           // and that scenario is cut down to what the failure needs
  bool wide = false;       // each seed also draws sources that fail, drains and relays' own certificates
  bool slow = false;       // each seed also has relays with little CPU, and servers that slow down
  bool lectures = false;   // and other lectures that come and go, on relays with worker threads
  bool one_fault = false;  // each seed plays one everyday fault in a fixed fleet, and draws none of the rest
  bool crowd = false;      // or one fault in a nearly full fleet of some hundred viewers
  // Each is drawn from the seed unless it is given.
  std::optional<int> encoders;
  std::optional<bool> tree;
  std::optional<bool> full;
  std::optional<bool> masked;
  std::optional<bool> split;
};

// One line for each rule that is broken; empty if none is.
std::string describe_failures(const Report& report, bool safety_only);

// Runs each seed in a process of its own, so that a crash or a hang is a finding like any other. Prints each
// failure with the command that replays it, and returns how many seeds failed. Call it with no other thread
// running.
std::uint64_t search_for_faults(const SearchOptions& options, std::ostream& out);

}  // namespace holdfast::inline lab
