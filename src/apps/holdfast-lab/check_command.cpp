#include <iostream>
#include <memory>
#include <stdexcept>

#include "apps/cli/commands.h"
#include "lab/check/check.h"
#include "report_file.h"

namespace holdfast::inline apps {
namespace {

struct Flags {
  std::string folder;
  std::string report;
  double clock_error_ms = 0;
  bool safety_only = false;
  bool verbose = false;
  bool time = false;
};

int run(const Flags& flags) {
  prepare_report_file(flags.report, {flags.folder});
  const Report report = check_records(
      read_records(flags.folder),
      {.clock_error = from_seconds(flags.clock_error_ms / 1000), .with_time_table = flags.time});
  if (!report.is_described && !flags.safety_only) {
    throw std::runtime_error(flags.folder +
                             " lacks the lab's notes (lab.hfnotes), which checks 5 to 8, 11 and 12 need; "
                             "--safety-only judges the other six");
  }
  print_report(report, std::cout, flags.verbose);
  if (report.time) print_time_table(*report.time, std::cout);
  if (!flags.report.empty()) {
    write_report_json(report, flags.report);
  }
  return report.passed() ? 0 : kExitFailed;
}

std::function<int()> declare(CLI::App& app) {
  const auto flags = std::make_shared<Flags>();
  app.add_option("DIR", flags->folder, "The folder that holds the records, in subfolders too")->required();
  app.add_option("--report", flags->report, "Write the report to this file, as JSON");
  app.add_option("--clock-error-ms", flags->clock_error_ms, "How far apart any two hosts' clocks may be")
      ->check(CLI::Range(0, 1000));
  app.add_flag("--safety-only", flags->safety_only, "Accept records that no sim or trial described");
  app.add_flag("--verbose", flags->verbose, "Add the worst cases and the figures for tuning");
  app.add_flag("--time", flags->time,
               "Add where the time went: each phase beside its limit, and each host's work");
  return [flags] { return run(*flags); };
}

const RegisterCommand kRegistered("check", declare);

}  // namespace
}  // namespace holdfast::inline apps
