#include "search/search.h"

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

#include "search/random_events.h"
#include "search/random_fleet.h"
#include "sim/simulation.h"

namespace holdfast {
namespace {

constexpr rlim_t kMaxCpuSeconds = 300;

int checked(int result, const char* what) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), what);
  return result;
}

std::filesystem::path scenario_file(const SearchOptions& options, std::uint64_t seed) {
  return options.folder / fmt::format("search-{}.json", seed);
}

// Says what failed on its standard error, as a broken invariant does.
[[noreturn]] void be_child(const SearchOptions& options, std::uint64_t seed, int output) try {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  const rlimit cpu{kMaxCpuSeconds, kMaxCpuSeconds + 1};
  setrlimit(RLIMIT_CPU, &cpu);
  dup2(output, STDERR_FILENO);
  const auto keep = [&](const std::string& text) {
    if (options.folder.empty()) return;
    std::ofstream file(scenario_file(options, seed));
    if (!(file << text << std::flush))
      throw std::runtime_error("cannot write " + scenario_file(options, seed).string());
  };
  const std::string failures =
      describe_failures(run_search_seed(seed, options.real_quic, keep), options.safety_only);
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

// True if it failed.
bool report_child(const SearchOptions& options, const Child& child, int status, std::ostream& out) {
  const std::string output = take_output(child.output);
  if (status == 0) {
    if (!options.folder.empty()) std::filesystem::remove(scenario_file(options, child.seed));
    return false;
  }
  const std::string replay = options.folder.empty()
                                 ? fmt::format("search --first {} --seeds 1 --write .", child.seed)
                                 : "sim " + scenario_file(options, child.seed).string();
  out << fmt::format("seed {} fails; replay: holdfast {}{}\n{}", child.seed, replay,
                     options.real_quic ? " --quic" : "", output);
  if (WIFSIGNALED(status)) out << "  crash: " << sigdescr_np(WTERMSIG(status)) << '\n';
  out.flush();
  return true;
}

}  // namespace

Report run_search_seed(std::uint64_t seed, bool real_quic,
                       const std::function<void(const std::string&)>& before_run) {
  search::Dice dice{Random(seed).fork(0)};
  search::Json json = search::random_fleet(dice, seed);
  search::add_random_events(dice, json);
  const auto finish = [&] {
    const std::string text = json.dump(1) + "\n";
    before_run(text);
    return parse_scenario(text);
  };
  const SimulationOptions options{.threads = 1, .real_quic = real_quic};
  if (dice.chance(0.4)) {
    const auto store = make_memory_store();
    simulate(World(finish(), seed), *store, options);
    search::add_aimed_event(dice, json, store->read());
  }
  return simulate_and_check(finish(), seed, options);
}

std::string describe_failures(const Report& report, bool safety_only) {
  std::string lines;
  for (std::size_t index = 0; index < kCheckCount; ++index) {
    const Verdict& verdict = report.verdicts.at(index);
    const bool is_timing = index >= raw(Check::kRecovery) && index <= raw(Check::kNoHiding);
    if (verdict.violations == 0 || (safety_only && is_timing)) continue;
    lines += fmt::format("  {} ({}): at {:.3f} s, {}\n", kCheckNames.at(index), verdict.violations,
                         verdict.first.front().at_s, verdict.first.front().what);
  }
  return lines;
}

std::uint64_t search_for_faults(const SearchOptions& options, std::ostream& out) {
  if (!options.folder.empty()) std::filesystem::create_directories(options.folder);
  std::map<pid_t, Child> children;
  std::uint64_t failures = 0;
  for (std::uint64_t started = 0; started < options.seeds || !children.empty();) {
    if (started < options.seeds && children.size() < options.jobs) {
      const Child child{options.first_seed + started++, checked(memfd_create("seed", 0), "memfd_create")};
      const pid_t pid = checked(fork(), "fork");
      if (pid == 0) be_child(options, child.seed, child.output);
      children.emplace(pid, child);
      continue;
    }
    int status = 0;
    const auto ended = children.extract(checked(wait(&status), "wait"));
    if (ended && report_child(options, ended.mapped(), status, out)) ++failures;
  }
  out << fmt::format("{} of {} seeds failed.\n", failures, options.seeds);
  return failures;
}

}  // namespace holdfast
