#include <iostream>
#include <memory>

#include "apps/cli/commands.h"
#include "lab/swarm/interrupt.h"
#include "lab/swarm/swarm_run.h"
#include "viewer_time_option.h"

namespace holdfast::inline apps {
namespace {

struct SwarmFlags {
  std::string file;
  std::optional<std::uint64_t> seed;
  std::pair<std::uint32_t, std::uint32_t> share{1, 1};
  bool is_at_home = false;
  std::optional<double> start_at;
  SwarmRunOptions options;
};

int run(SwarmFlags& flags) {
  const auto [share, shares] = flags.share;
  if (share < 1 || share > shares) throw std::runtime_error("--share: K/N needs K from 1 to N");
  if (shares > 1 && !flags.start_at) throw std::runtime_error("--share: the shares need one --start-at");
  flags.options.swarm.share = share - 1;
  flags.options.swarm.shares = shares;
  if (flags.start_at) flags.options.swarm.start = from_seconds(*flags.start_at);
  const Scenario scenario = load_scenario(flags.file);
  World world(scenario, flags.seed.value_or(scenario.seeds.front()));
  if (flags.is_at_home) world.leave_core_delay_out();
  adopt_booked_ids(world, flags.options.swarm.fleet);
  catch_interrupts();
  run_swarm(world, flags.options, std::cout, std::cerr);
  return exit_code_after_interrupt();
}

std::function<int()> declare(CLI::App& app) {
  const auto flags = std::make_shared<SwarmFlags>();
  SwarmOptions& swarm = flags->options.swarm;
  app.add_option("FILE", flags->file, "The scenario")->required();
  app.add_option("--relay", swarm.fleet.relays, "HOST:PORT or https://HOST:PORT of each relay, by rising id")
      ->required()
      ->delimiter(',')
      ->allow_extra_args(false);
  app.add_option("--ticket", swarm.fleet.ticket, "A course ticket, from `holdfast ticket --bare`")
      ->envname("HOLDFAST_TICKET");
  app.add_option("--lecture-tickets", swarm.fleet.lecture_tickets,
                 "One for each of the scenario's lectures, in its order")
      ->delimiter(',')
      ->envname("HOLDFAST_LECTURE_TICKETS");
  app.add_option("--student-tickets", swarm.students.tickets,
                 "A file with a personal ticket for each viewer");
  app.add_option("--answers", swarm.students.answers,
                 "Answer every poll, and write what comes of it to this file");
  app.add_option("--answer-within", swarm.students.answer_within_s,
                 "Seconds after a poll is shown; default: 10")
      ->check(CLI::Range(0.0, 3600.0))
      ->needs("--answers");
  app.add_option("--ca-file", swarm.fleet.ca_file, "Trust these CAs, and not the system's");
  app.add_option("--seed", flags->seed, "Default: the scenario's first")
      ->check(CLI::Range(std::int64_t{0}, INT64_MAX));
  app.add_option("--records", flags->options.records, "Add the viewers' records to this folder");
  app.add_option("--share", flags->share, "Run only the K-th of N equal shares of the viewers")
      ->delimiter('/')
      ->option_text("K/N");
  app.add_flag("--by-home", swarm.shares_by_home,
               "A share is the viewers whose home is among the K-th of N equal runs of relays");
  app.add_option("--scatter", swarm.scattered, "Deal these relays' viewers to the other shares of their site")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->needs("--by-home");
  app.add_option("--scatter-pct", swarm.scattered_pct, "Deal out only so many of them")
      ->check(CLI::Range(0, 100));
  app.add_flag("--at-home", flags->is_at_home,
               "This host is at its viewers' home site, so the real network delays their way to other sites");
  app.add_option("--start-at", flags->start_at, "When the run starts, in seconds since 1970; default: now")
      ->check(CLI::Range(0.0, 1e11));
  app.add_option("--threads", swarm.threads,
                 "Default: one for 125 viewers, or 250 in modelled time, up to one a core")
      ->check(CLI::Range(1, 256));
  add_viewer_time_option(app, swarm.viewer_time);
  app.add_flag("--viewer-events-only", flags->options.viewer_events_only,
               "Leave the events on servers to someone else; otherwise they are refused");
  app.add_flag("--end-silently", flags->options.ends_silently)->group("");
  app.add_flag_callback(
      "--hubs-from-stdin", [flags] { flags->options.hubs = &std::cin; },
      "Read a relay's id each time that an event names the role hub");
  return [flags] { return run(*flags); };
}

const RegisterCommand kRegistered("swarm", declare);

}  // namespace
}  // namespace holdfast::inline apps
