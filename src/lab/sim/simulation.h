#pragma once

#include <functional>

#include "core/relay/relay.h"
#include "lab/check/report.h"
#include "lab/world/machine.h"
#include "service/records/record_store.h"

namespace holdfast::inline lab {

inline constexpr std::size_t kMaxRealQuicViewers = 1000;

// One of the further threads of a relay stands still. It is no fault that the checker knows of.
struct StuckWorker {
  RelayId relay{};
  WorkerIndex worker = 1;
  TrueTime from{};
  TrueTime until{};
};

struct SimulationOptions {
  unsigned threads =
      0;  // zero: as many as the scenario and the machine can use. The records do not depend on it.
  bool real_quic = false;                  // ngtcp2 itself, in place of the model of it
  std::function<void(TrueTime)> progress;  // called about once a simulated second
  // Stands in for each relay's gauge of its CPU, ten times a second and on any thread.
  std::function<CpuBudget(RelayId, TrueTime, const RelayStatus&)> gauge_cpu;
  std::vector<StuckWorker> stuck_workers;
  // For this long after its start, a relay opens WebSockets and does nothing else, as a real one does.
  Duration relay_start_up{};
};

// What the records do not say.
struct SimulationFigures {
  unsigned threads = 0;
  double elapsed_s = 0;
  std::uint64_t root_sent_bytes = 0;  // with IP and UDP headers
  std::uint64_t root_received_bytes = 0;
  double root_busy_s = 0;  // real time, with the synthetic codec and without system calls
  // If the scenario has `hosts`, what each one's card met in each second.
  std::vector<std::vector<CardSecond>> relay_cards;
  std::vector<std::vector<CardSecond>> encoder_cards;
};

// Runs the production cores through `world` in simulated time.
SimulationFigures simulate(const World& world, RecordStore& store, const SimulationOptions& options = {});

// The same, with the records kept in memory and judged.
Report simulate_and_check(const Scenario& scenario, std::uint64_t seed,
                          const SimulationOptions& options = {});

}  // namespace holdfast::inline lab
