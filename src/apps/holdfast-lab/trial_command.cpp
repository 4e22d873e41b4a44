#include <iostream>
#include <memory>

#include "apps/cli/commands.h"
#include "lab/check/check.h"
#include "lab/swarm/interrupt.h"
#include "lab/trial/trial.h"
#include "report_file.h"
#include "viewer_time_option.h"

namespace holdfast::inline apps {
namespace {

struct TrialFlags {
  std::string file;
  std::optional<std::uint64_t> seed;
  std::string report;
  bool verbose = false;
  std::optional<double> rolling_restart_at;
  TrialOptions options;
};

int run(TrialFlags& flags) {
  const Scenario scenario = load_scenario(flags.file);
  if (flags.rolling_restart_at) flags.options.rolling_restart_at = from_seconds(*flags.rolling_restart_at);
  prepare_report_file(flags.report, {flags.file, flags.options.input});
  catch_interrupts();
  const World world(scenario, flags.seed.value_or(scenario.seeds.front()));
  const std::optional<TrialResult> result = run_trial(world, flags.options, std::cerr);
  if (!result) return exit_code_after_interrupt();
  print_trial(*result, std::cout, flags.verbose);
  if (!flags.report.empty()) write_report_json(result->report, flags.report);
  return result->passed() ? 0 : kExitFailed;
}

std::function<int()> declare(CLI::App& app) {
  const auto flags = std::make_shared<TrialFlags>();
  app.add_option("FILE", flags->file, "The scenario")->required();
  app.add_option("--seed", flags->seed, "Default: the scenario's first")
      ->check(CLI::Range(std::int64_t{0}, INT64_MAX));
  app.add_option("--records", flags->options.records,
                 "Keep the records and the servers' logs in this folder");
  app.add_option("--report", flags->report, "Write the report to this file, as JSON");
  app.add_flag("--verbose", flags->verbose, "Print the figures for tuning too");
  app.add_option("--input", flags->options.input, "Stream what FFmpeg opens here, as AV1");
  app.add_option("--relay-threads", flags->options.relay_threads, "Threads that serve viewers in each relay")
      ->check(CLI::Range(1, 64));
  add_viewer_time_option(app, flags->options.viewer_time);
  CLI::Option* chain = app.add_option("--certificate", flags->options.certificate,
                                      "A PEM chain for 127.0.0.1, which every relay then serves")
                           ->check(CLI::ExistingFile);
  chain->needs(app.add_option("--private-key", flags->options.private_key, "The certificate's PEM key")
                   ->check(CLI::ExistingFile)
                   ->needs(chain));
  chain->needs(app.add_option("--ca-file", flags->options.ca_file, "The root that the viewers trust")
                   ->check(CLI::ExistingFile)
                   ->needs(chain));
  app.add_option("--rolling-restart-at", flags->rolling_restart_at,
                 "From this second on, drain and restart each relay in turn")
      ->check(CLI::Range(0.0, 1e6));
  return [flags] { return run(*flags); };
}

const RegisterCommand kRegistered("trial", declare);

}  // namespace
}  // namespace holdfast::inline apps
