#include <unistd.h>

#include <iomanip>
#include <iostream>
#include <memory>

#include "apps/cli/commands.h"
#include "lab/check/check.h"
#include "lab/sim/simulation.h"
#include "lab/swarm/warm_up.h"
#include "report_file.h"

namespace holdfast::inline apps {
namespace {

struct SimFlags {
  std::string file;
  std::optional<std::uint64_t> seed;
  std::string records;
  std::string report;
  bool verbose = false;
  SimulationOptions options;
};

void print_cards(const char* hosts, const std::vector<std::vector<CardSecond>>& cards) {
  for (const std::vector<CardSecond>& seconds : cards) {
    std::cout << hosts << " host offered, in Mbit/s:";
    for (const CardSecond& each : seconds) std::cout << ' ' << each.offered_bytes / 125'000;
    std::cout << "\n  and its longest queue, in ms:";
    for (const CardSecond& each : seconds) std::cout << ' ' << each.longest_queue / 1ms;
    std::cout << '\n';
  }
}

void print_figures(const World& world, const SimulationFigures& figures, bool verbose) {
  const double duration_s = world.scenario().duration_s;
  std::cout << std::fixed << std::setprecision(1) << "Simulated " << duration_s << " s in "
            << figures.elapsed_s << " s on " << figures.threads
            << (figures.threads == 1 ? " thread.\n" : " threads.\n");
  if (!verbose) return;
  const auto mbps = [&](std::uint64_t bytes) { return static_cast<double>(bytes) * 8e-6 / duration_s; };
  std::cout << std::setprecision(2) << "The root sent " << mbps(figures.root_sent_bytes)
            << " Mbit/s, received " << mbps(figures.root_received_bytes) << " Mbit/s, and used "
            << 100 * figures.root_busy_s / duration_s << "% of a core without system calls.\n";
  print_cards("A relay's", figures.relay_cards);
  print_cards("An encoders'", figures.encoder_cards);
}

int run(SimFlags& flags) {
  keep_memory();
  const Scenario scenario = load_scenario(flags.file);
  const World world(scenario, flags.seed.value_or(scenario.seeds.front()));
  prepare_report_file(flags.report, {flags.file});
  if (!flags.records.empty()) require_no_records(flags.records);
  const auto store = flags.records.empty() ? make_memory_store() : make_folder_store(flags.records);
  const bool on_terminal = isatty(STDERR_FILENO) != 0;
  if (on_terminal) {
    flags.options.progress = [&](TrueTime now) {
      std::cerr << '\r' << now / 1s << " of " << world.end() / 1s << " s";
    };
  }
  const SimulationFigures figures = simulate(world, *store, flags.options);
  if (on_terminal) std::cerr << "\r\033[K";
  print_figures(world, figures, flags.verbose);
  const Report report = check_records(store->read(), {.threads = figures.threads});
  print_report(report, std::cout, flags.verbose);
  if (!flags.report.empty()) write_report_json(report, flags.report);
  return report.passed() ? 0 : kExitFailed;
}

std::function<int()> declare(CLI::App& app) {
  const auto flags = std::make_shared<SimFlags>();
  app.add_option("FILE", flags->file, "The scenario")->required();
  app.add_option("--seed", flags->seed, "Default: the scenario's first")
      ->check(CLI::Range(std::int64_t{0}, INT64_MAX));
  app.add_option("--records", flags->records, "Keep the records in this folder");
  app.add_option("--report", flags->report, "Write the report to this file, as JSON");
  app.add_option("--threads", flags->options.threads,
                 "The result does not depend on it. Default: one for 250 viewers")
      ->check(CLI::Range(1, 1024));
  app.add_flag("--quic", flags->options.real_quic,
               "Run ngtcp2 itself on simulated time, for up to 1,000 viewers");
  app.add_flag("--verbose", flags->verbose, "Add the worst cases and the figures for tuning");
  return [flags] { return run(*flags); };
}

const RegisterCommand kRegistered("sim", declare);

}  // namespace
}  // namespace holdfast::inline apps
