#pragma once

#include <iosfwd>

#include "lab/check/report.h"
#include "lab/swarm/viewer_time.h"
#include "lab/trial/local_fleet.h"

namespace holdfast::inline lab {

struct TrialOptions {
  std::filesystem::path program = holdfast_program();
  std::filesystem::path records;  // where to keep the records and the servers' logs; if empty, nowhere
  std::string input;              // what the encoder opens in place of the scenario's synthetic stream
  unsigned relay_threads = 1;
  // PEM files for 127.0.0.1. Without them the relays pin certificates of their own, and TCP has no TLS.
  std::string certificate;
  std::string private_key;
  std::string ca_file;
  // From this time every relay in turn gets SIGTERM, and is started again once it has drained.
  std::optional<TrueTime> rolling_restart_at;
  std::optional<ViewerTime> viewer_time;  // by default, usual_time()
};

struct TrialResult {
  Report report;
  std::vector<std::string> crashes;  // of servers that ended unasked
  std::map<Party, ServerUsage> usage;

  [[nodiscard]] bool passed() const { return report.passed() && crashes.empty(); }
};

// Runs a world on real processes in real time, and judges the records. It gives nothing after an interrupt().
// Throws std::runtime_error if the run cannot be made. The swarm's progress goes to stderr.
std::optional<TrialResult> run_trial(const World& world, const TrialOptions& options, std::ostream& progress);

// The checker's table, then what the servers cost, and any crash.
void print_trial(const TrialResult& result, std::ostream& out, bool verbose);

}  // namespace holdfast::inline lab
