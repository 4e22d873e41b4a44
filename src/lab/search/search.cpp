#include "lab/search/search.h"

#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <fstream>
#include <map>
#include <ostream>
#include <system_error>

#include "lab/search/event_parts.h"
#include "lab/search/failure_tally.h"
#include "lab/search/masked_events.h"
#include "lab/search/one_fault.h"
#include "lab/search/other_lectures.h"
#include "lab/search/random_events.h"
#include "lab/search/random_fleet.h"
#include "lab/search/relay_upkeep.h"
#include "lab/search/shrink.h"
#include "lab/search/slow_events.h"
#include "lab/search/source_events.h"
#include "lab/search/split_events.h"
#include "lab/sim/simulation.h"

namespace holdfast::inline lab {
namespace {

constexpr rlim_t kMaxCpuSeconds = 300;

int checked(int result, const char* what) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), what);
  return result;
}

std::filesystem::path scenario_file(const SearchOptions& options, std::uint64_t seed) {
  return options.folder / fmt::format("search-{}.json", seed);
}

search::FleetShape draw_shape(const SearchOptions& options, search::Dice& dice) {
  search::FleetShape shape{.encoders = options.encoders.value_or(dice.whole(1, 2)),
                           .is_tree = options.tree.value_or(dice.chance(0.1))};
  shape.is_split = options.split.value_or(dice.chance(0.4) && options.masked != true);
  shape.is_masked = options.masked.value_or(dice.chance(0.3) && options.full != true && !shape.is_split);
  shape.is_full = options.full.value_or(dice.chance(0.3) && !shape.is_masked);
  return shape;
}

// The file is written before each run, so that a crash leaves the scenario that caused it.
Scenario keep(const SearchOptions& options, std::uint64_t seed, const search::Json& json) {
  const std::string text = json.dump(1) + "\n";
  if (!options.folder.empty() && !(std::ofstream(scenario_file(options, seed)) << text << std::flush)) {
    throw std::runtime_error("cannot write " + scenario_file(options, seed).string());
  }
  return parse_scenario(text);
}

// The rule's name, or nothing if none fails.
std::string first_failure(const std::string& failures) {
  return failures.substr(0, failures.find('('));
}

search::Json random_scenario(const SearchOptions& options, std::uint64_t seed,
                             const SimulationOptions& simulation) {
  search::Dice dice{Random(seed).fork(0)};
  const search::FleetShape shape = draw_shape(options, dice);
  search::Json json = search::random_fleet(dice, seed, shape);
  search::add_sound_and_playout(search::Dice{Random(seed).fork(1)}, json);
  const auto add_events = shape.is_masked  ? search::add_masked_events
                          : shape.is_split ? search::add_split_events
                                           : search::add_random_events;
  add_events(dice, json);
  if (!shape.is_masked && dice.chance(shape.is_split ? 0.1 : 0.4)) {
    const auto store = make_memory_store();
    simulate(World(keep(options, seed, json), seed), *store, simulation);
    search::add_aimed_event(dice, json, store->read());
  }
  if (options.wide && !shape.is_masked) search::add_relay_upkeep(search::Dice{Random(seed).fork(3)}, json);
  if (options.wide && !shape.is_masked) search::add_source_events(search::Dice{Random(seed).fork(2)}, json);
  if (options.slow && !shape.is_masked) search::add_slow_events(search::Dice{Random(seed).fork(45)}, json);
  if (options.lectures) search::add_other_lectures(search::Dice{Random(seed).fork(9)}, json);
  search::leave_time_to_settle(json);
  return json;
}

// Returns what describe_failures() says of it.
std::string run_seed(const SearchOptions& options, std::uint64_t seed) {
  const SimulationOptions simulation{.threads = 1, .real_quic = options.real_quic};
  const search::Json json = options.crowd       ? search::random_crowd(seed)
                            : options.one_fault ? search::one_fault_scenario(seed)
                                                : random_scenario(options, seed, simulation);
  const auto judge = [&](const search::Json& scenario) {
    return describe_failures(simulate_and_check(keep(options, seed, scenario), seed, simulation),
                             options.safety_only);
  };
  std::string failures = judge(json);
  if (failures.empty() || !options.shrink) return failures;
  return judge(search::shrink(json, [&](const search::Json& smaller) {
    return first_failure(judge(smaller)) == first_failure(failures);
  }));
}

// The command that runs the seed again, and saves its scenario if that was not done.
std::string replay_command(const SearchOptions& options, std::uint64_t seed) {
  std::string command = options.real_quic ? " --quic" : "";
  if (!options.folder.empty()) return "sim " + scenario_file(options, seed).string() + command;
  if (options.encoders) command += fmt::format(" --encoders {}", *options.encoders);
  for (const auto& [name, given] : {std::pair{"tree", options.tree},
                                    {"full", options.full},
                                    {"masked", options.masked},
                                    {"split", options.split}}) {
    if (given) command += fmt::format(" --{}{}", *given ? "" : "no-", name);
  }
  if (options.wide) command += " --wide";
  if (options.slow) command += " --slow";
  if (options.lectures) command += " --lectures";
  if (options.one_fault) command += " --one-fault";
  if (options.crowd) command += " --crowd";
  if (options.safety_only) command += " --safety-only";
  return fmt::format("search --first {} --seeds 1 --write . --shrink{}", seed, command);
}

// Says what failed on its standard error, as a broken invariant does.
[[noreturn]] void be_child(const SearchOptions& options, std::uint64_t seed, int output) try {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  const rlim_t seconds = kMaxCpuSeconds * (options.shrink ? 10 : 1);
  const rlimit cpu{seconds, seconds + 1};
  setrlimit(RLIMIT_CPU, &cpu);
  dup2(output, STDERR_FILENO);
  const std::string failures = run_seed(options, seed);
  std::fputs(failures.c_str(), stderr);
  _exit(failures.empty() ? 0 : 1);
} catch (const std::exception& error) {
  fmt::print(stderr, "  error: {}\n", error.what());
  _exit(1);
}

struct Child {
  std::uint64_t seed;
  int output;
};

std::string take_output(int file) {
  std::string text(std::size_t{16} << 10, '\0');
  text.resize(checked(static_cast<int>(pread(file, text.data(), text.size(), 0)), "read"));
  close(file);
  return text;
}

void report_child(const SearchOptions& options, const Child& child, int status, std::ostream& out,
                  search::FailureTally& tally) {
  const std::string output = take_output(child.output);
  if (status == 0) {
    if (!options.folder.empty()) std::filesystem::remove(scenario_file(options, child.seed));
    return;
  }
  tally.add(child.seed, output);
  out << fmt::format("seed {} fails; replay: holdfast {}\n{}", child.seed,
                     replay_command(options, child.seed), output);
  if (WIFSIGNALED(status)) out << "  crash: " << sigdescr_np(WTERMSIG(status)) << '\n';
  out.flush();
}

struct KindCount {
  std::uint64_t played = 0;
  std::uint64_t failed = 0;
};

}  // namespace

std::string describe_failures(const Report& report, bool safety_only) {
  std::string lines;
  for (const RuleName& rule : kRules) {
    const Verdict& verdict = report.rules.at(raw(rule.rule));
    const bool is_timing =
        (rule.check >= Check::kRecovery && rule.check <= Check::kNoHiding) || rule.check >= Check::kSeats;
    if (verdict.violations == 0 || (safety_only && is_timing)) continue;
    lines += fmt::format("  {} ({}): at {:.3f} s, {}\n", rule.name, verdict.violations,
                         verdict.first.front().at_s, verdict.first.front().what);
  }
  return lines;
}

std::uint64_t search_for_faults(const SearchOptions& options, std::ostream& out) {
  if (options.masked == true && options.full == true)
    throw std::runtime_error("--masked excludes --full, which leaves no spare seats");
  if (options.masked == true && options.split == true)
    throw std::runtime_error("--masked excludes --split, whose faults have no spare");
  if (options.shard >= options.shards)
    throw std::runtime_error("--shard counts from 0, and must be below --shards");
  if (!options.folder.empty()) std::filesystem::create_directories(options.folder);
  std::map<pid_t, Child> children;
  search::FailureTally tally;
  std::map<std::string_view, KindCount> by_fault;
  std::uint64_t started = 0;
  for (std::uint64_t next = options.shard; next < options.seeds || !children.empty();) {
    if (next < options.seeds && children.size() < options.jobs) {
      const Child child{options.first_seed + next, checked(memfd_create("seed", 0), "memfd_create")};
      next += options.shards;
      ++started;
      const pid_t pid = checked(fork(), "fork");
      if (pid == 0) be_child(options, child.seed, child.output);
      children.emplace(pid, child);
      continue;
    }
    int status = 0;
    const auto ended = children.extract(checked(wait(&status), "wait"));
    if (!ended) continue;
    report_child(options, ended.mapped(), status, out, tally);
    if (!options.one_fault) continue;
    KindCount& count = by_fault[search::everyday_fault_of(ended.mapped().seed)];
    ++count.played;
    count.failed += status == 0 ? 0 : 1;
  }
  out << fmt::format("{} of {} seeds failed.\n{}", tally.seeds(), started, tally.describe());
  for (const auto& [fault, count] : by_fault)
    out << fmt::format("{}: {} of {}\n", fault, count.failed, count.played);
  return tally.seeds();
}

}  // namespace holdfast::inline lab
