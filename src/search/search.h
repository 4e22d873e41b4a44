#pragma once

#include <filesystem>
#include <functional>
#include <iosfwd>
#include <string>

#include "check/report.h"

// The random fault search. A seed makes one small scenario, and runs it in simulated time.
namespace holdfast {

struct SearchOptions {
  std::uint64_t first_seed = 1;
  std::uint64_t seeds = 100;
  unsigned jobs = 1;
  bool real_quic = false;
  bool safety_only = false;      // checks 5 to 8, which promise timing, fail no seed
  std::filesystem::path folder;  // if given, takes the scenario of each seed that fails
};

// Runs one seed. `before_run` is handed the text of each scenario before it runs: a seed that aims an event
// runs twice.
Report run_search_seed(std::uint64_t seed, bool real_quic,
                       const std::function<void(const std::string&)>& before_run);

// One line for each check that fails; empty if none does.
std::string describe_failures(const Report& report, bool safety_only);

// Runs each seed in a process of its own, so that a crash or a hang is a finding like any other. Prints each
// failure with the command that replays it, and returns how many seeds failed. Call it with no other thread
// running.
std::uint64_t search_for_faults(const SearchOptions& options, std::ostream& out);

}  // namespace holdfast
