#include <iostream>
#include <memory>

#include "apps/cli/commands.h"
#include "lab/search/search.h"
#include "lab/swarm/warm_up.h"
#include "transport/net/process_room.h"

namespace holdfast::inline apps {
namespace {

// --NAME or --no-NAME. With neither, `choice` stays empty.
void add_choice(CLI::App& app, const std::string& name, std::optional<bool>& choice,
                const std::string& help) {
  app.add_flag_function(
      "--" + name + ",!--no-" + name, [&choice](std::int64_t count) { choice = count > 0; }, help);
}

std::function<int()> declare(CLI::App& app) {
  const auto options = std::make_shared<SearchOptions>();
  options->jobs = measure_room().busy_threads();
  app.add_option("--first", options->first_seed, "The first seed; default 1")
      ->check(CLI::Range(std::int64_t{0}, INT64_MAX));
  app.add_option("--seeds", options->seeds, "How many seeds to run; default 100")
      ->check(CLI::Range(1, INT32_MAX));
  CLI::Option* shards = app.add_option("--shards", options->shards, "Deal the seeds to this many machines")
                            ->check(CLI::Range(1, 1'000'000));
  shards->needs(
      app.add_option("--shard", options->shard, "Which of them this one is, from 0")->needs(shards));
  app.add_option("--jobs", options->jobs, "How many at once; default one a core")->check(CLI::Range(1, 512));
  CLI::Option* write =
      app.add_option("--write", options->folder, "Keep the scenario of each failing seed in this folder");
  app.add_flag("--shrink", options->shrink, "Cut each such scenario down to what its failure needs")
      ->needs(write);
  app.add_option("--encoders", options->encoders, "Only fleets with 1, or with 2")->check(CLI::Range(1, 2));
  add_choice(app, "tree", options->tree, "Only fleets of enough relays for a tree, or none");
  add_choice(app, "full", options->full, "Only fleets that are short of seats, or none");
  add_choice(app, "masked", options->masked, "Only seeds in which every fault has a spare, or none");
  add_choice(app, "split", options->split, "Only seeds that split the fleet or lose a site, or none");
  app.add_flag("--wide", options->wide,
               "Add to each seed's faults: failing sources, drains and relays' own certificates");
  app.add_flag("--lectures", options->lectures,
               "Add to each seed other lectures that come and go, and worker threads");
  app.add_flag("--slow", options->slow,
               "Add to each seed's faults: relays with little CPU, and servers that slow down");
  CLI::Option* one_fault =
      app.add_flag("--one-fault", options->one_fault,
                   "Play one everyday fault a seed, in a fixed fleet, and count each kind");
  CLI::Option* crowd = app.add_flag("--crowd", options->crowd,
                                    "Play one fault a seed, in a nearly full fleet of hundreds of viewers")
                           ->excludes(one_fault);
  for (const char* drawn :
       {"--encoders", "--tree", "--full", "--masked", "--split", "--wide", "--lectures", "--slow"}) {
    one_fault->excludes(drawn);
    crowd->excludes(drawn);
  }
  app.add_flag("--safety-only", options->safety_only,
               "Pass over checks 5 to 8, 11 and 12, which promise timing");
  app.add_flag("--quic", options->real_quic, "Run ngtcp2 itself on simulated time");
  return [options] {
    keep_memory();
    return search_for_faults(*options, std::cout) == 0 ? 0 : kExitFailed;
  };
}

const RegisterCommand kRegistered("search", declare);

}  // namespace
}  // namespace holdfast::inline apps
