#include "lab/trial/trial.h"

#include <fmt/format.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <ostream>

#include "lab/check/check.h"
#include "lab/swarm/interrupt.h"
#include "lab/swarm/live_schedule.h"
#include "lab/trial/hub_survey.h"
#include "lab/trial/scratch_folder.h"
#include "lab/world/notes.h"
#include "service/access/secrets.h"
#include "service/access/ticket.h"

namespace holdfast::inline lab {
namespace {

namespace fs = std::filesystem;

constexpr Duration kLongestSleep = 20ms;
constexpr Duration kSwarmPatience = 60s;
// Twice what a viewer and its relay write.
constexpr double kRecordBytesPerViewerSecond = 5000;
// Past these one machine measures only itself.
constexpr std::size_t kMaxRelays = 250;
constexpr std::size_t kMaxLectures = 200;
constexpr std::size_t kMaxViewers = 20000;

void refuse_unfit(const World& world, const TrialOptions& options) {
  if (world.lectures().size() > kMaxLectures) {
    throw std::runtime_error(
        fmt::format("lectures: a trial runs at most {}: use `holdfast sim`", kMaxLectures));
  }
  if (world.names_lectures() && !options.input.empty()) {
    throw std::runtime_error(
        "--input: the scenario has several lectures, and each has a synthetic stream of its own");
  }
  if (std::ranges::count(world.scenario().events, Disruption::kSource, &FaultSpec::kind) > 0)
    throw std::runtime_error("events: a trial cannot take an encoder's source away: use `holdfast sim`");
  if (std::ranges::any_of(world.scenario().sites,
                          [](const SiteSpec& site) { return site.uplink.has_value(); }))
    throw std::runtime_error("sites: a trial cannot limit a site's uplink: use `holdfast sim`");
  if (world.scenario().hosts)
    throw std::runtime_error("hosts: a trial cannot model hosts: use `holdfast sim`");
  if (world.relays().size() > kMaxRelays || world.viewers().size() > kMaxViewers) {
    throw std::runtime_error(
        fmt::format("a trial runs at most {} relays and {} viewers, and the scenario has {} and {}: use "
                    "`holdfast sim`, or `holdfast swarm` on many hosts",
                    kMaxRelays, kMaxViewers, world.relays().size(), world.viewers().size()));
  }
}

// A trial's fleet is secured as a real one is, so that its figures include that cost.
struct Credentials {
  // Wide enough for any step of a server's clock.
  static constexpr std::chrono::years kMargin{32};

  explicit Credentials(const World& world) {
    const auto now = std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
    const auto sign = [&](const std::string& stream) {
      return sign_ticket({stream, "", now - kMargin, now + kMargin}, signing_key);
    };
    ticket = sign(world.names_lectures() ? kFrontDoorStream : ServerSettings().stream);
    for (const LectureSpec& lecture : world.scenario().lectures)
      lecture_tickets.push_back(sign(lecture.name));
  }

  std::string signing_key = make_secret();
  std::string ticket;
  std::vector<std::string> lecture_tickets;
};

FleetOptions fleet_options(const World& world, const TrialOptions& options, const fs::path& records,
                           const fs::path& scenario_file, const Credentials& credentials) {
  FleetOptions fleet{.program = options.program,
                     .records = records,
                     .logs = records,
                     .environment = {"HOLDFAST_ACCESS_SIGNING_KEYS=" + credentials.signing_key}};
  if (world.names_lectures()) {
    fleet.encoder_arguments = {"--scenario", scenario_file};
  } else if (options.input.empty()) {
    fleet.encoder_arguments = {"--scenario", scenario_file, "--seed", std::to_string(world.content_seed())};
  } else {
    fleet.encoder_arguments = {"--input=" + options.input};
  }
  if (!options.certificate.empty())
    fleet.relay_arguments = {"--certificate=" + options.certificate, "--private-key=" + options.private_key};
  fleet.relay_threads = options.relay_threads;
  return fleet;
}

// Restarts the relays one after another, each once the last is back.
class RollingRestart {
 public:
  RollingRestart(const World& world, std::optional<TrueTime> at)
      : world_(world), at_(at.value_or(kForever)) {}

  void tend(TrueTime now, LocalFleet& fleet, std::ostream& progress) {
    if (now < at_ || (next_ > 0 && !fleet.is_up(relay(next_ - 1)))) return;
    if (next_ == world_.relays().size()) {
      progress << fmt::format("{:6.1f} s: every relay has been restarted\n", to_seconds(now));
      at_ = kForever;
    } else {
      fleet.restart_gently(relay(next_++));
    }
  }

 private:
  [[nodiscard]] Party relay(std::size_t position) const { return Party::relay(world_.relays()[position].id); }

  const World& world_;
  TrueTime at_;
  std::size_t next_ = 0;
};

class Trial {
 public:
  Trial(const World& world, const TrialOptions& options, const fs::path& records, RecordStore& store,
        const fs::path& scenario_file, std::ostream& progress)
      : world_(world),
        records_(records),
        progress_(progress),
        store_(store),
        scheme_(options.certificate.empty() ? "http://" : "https://"),
        fleet_(world, fleet_options(world, options, records, scenario_file, credentials_)),
        rolling_(world, options.rolling_restart_at),
        swarm_(swarm_launch(options, scenario_file)) {}

  // False if it was interrupted.
  bool run() {
    const std::optional<std::string> first_line = swarm_.read_line(kSwarmPatience);
    if (!first_line) throw std::runtime_error("the swarm did not start");
    const RunClock clock(TrueTime{nlohmann::json::parse(*first_line).at("start_us").get<std::int64_t>()});
    progress_ << fmt::format(
        "{}, seed {}: {} relays are up; watch at {}/?ticket={}\n", world_.scenario().name, world_.seed(),
        world_.relays().size(), scheme_ + fleet_.relay_addresses().front(),
        world_.names_lectures() ? credentials_.lecture_tickets.front() : credentials_.ticket);
    fleet_.begin(clock);
    bytes_before_start_ = fleet_.bytes_between_servers();
    LiveSchedule schedule(world_, clock, records_,
                          {.is_admitted = [](std::uint32_t /*viewer*/) { return false; },
                           .hub = [this] { return tell_hub(); }});
    const bool needs_hub = std::ranges::any_of(world_.scenario().events, names_hub);
    while (interrupt() == 0) {
      const TrueTime now = clock.now();
      if (const std::optional<Ending> ending = swarm_.wait({})) {
        if (ending->signal == 0 && ending->exit_code == 0 && now >= world_.end()) return true;
        throw std::runtime_error(
            fmt::format("the swarm {} at {:.1f} s", ending->describe(), to_seconds(now)));
      }
      if (now > world_.end() + kSwarmPatience) throw std::runtime_error("the swarm did not finish");
      rolling_.tend(now, fleet_, progress_);
      if (needs_hub && schedule.calm_until() < now + HubSurvey::kLead) survey_.refresh(now);
      const TrueTime limit = std::min(fleet_.tend(now), now + kLongestSleep);
      produce(schedule.wait(limit), clock);
    }
    return false;
  }

  TrialResult judge() {
    TrialResult result{.crashes = fleet_.crashes(), .usage = fleet_.stop()};
    for (const auto& [server, usage] : result.usage) {
      if (server.is_relay()) store_.note(RelayCpuNote{RelayId{server.index}, usage.cpu_s});
    }
    store_.note(ServerBytesNote{fleet_.bytes_between_servers() - bytes_before_start_});
    result.report = check_records(store_.read());
    return result;
  }

 private:
  [[nodiscard]] Launch swarm_launch(const TrialOptions& options, const fs::path& scenario_file) const {
    Launch launch{.program = options.program,
                  .arguments = {"swarm", scenario_file, "--seed", std::to_string(world_.seed()), "--records",
                                records_, "--viewer-events-only", "--hubs-from-stdin", "--end-silently"},
                  .environment = {"HOLDFAST_TICKET=" + credentials_.ticket}};
    if (world_.names_lectures()) {
      launch.environment.push_back(
          fmt::format("HOLDFAST_LECTURE_TICKETS={}", fmt::join(credentials_.lecture_tickets, ",")));
    }
    for (const std::string& relay : fleet_.relay_addresses())
      launch.arguments.push_back("--relay=" + scheme_ + relay);
    if (!options.ca_file.empty()) launch.arguments.push_back("--ca-file=" + options.ca_file);
    if (options.viewer_time) {
      launch.arguments.emplace_back(options.viewer_time == ViewerTime::kReal ? "--viewer-time=real"
                                                                             : "--viewer-time=modelled");
    }
    return launch;
  }

  // The swarm asks the same question at the same point of its own schedule.
  RelayId tell_hub() {
    const RelayId hub = survey_.hub();
    swarm_.write_line(std::to_string(raw(hub)));
    return hub;
  }

  void produce(const std::vector<Fault>& faults, const RunClock& clock) {
    std::map<Disruption, std::vector<std::string>> targets;
    for (const Fault& fault : faults) {
      if (acts_on_viewers(fault)) continue;
      fleet_.apply(fault, clock);
      note_fault(world_, fault, clock.start(), store_);
      targets[fault.kind].push_back(fleet_.name_of(fault.target));
    }
    for (const auto& [kind, names] : targets) {
      progress_ << fmt::format("{:6.1f} s: {} of {}{}\n", to_seconds(faults.front().from), name_of(kind),
                               names.front(),
                               names.size() > 1 ? fmt::format(" and {} more", names.size() - 1) : "");
    }
  }

  const World& world_;
  fs::path records_;
  std::ostream& progress_;
  RecordStore& store_;
  std::string scheme_;
  Credentials credentials_{world_};
  LocalFleet fleet_;
  HubSurvey survey_{world_, fleet_};
  std::uint64_t bytes_before_start_ = 0;  // between servers
  RollingRestart rolling_;
  Process swarm_;
};

}  // namespace

std::optional<TrialResult> run_trial(const World& world, const TrialOptions& options,
                                     std::ostream& progress) {
  refuse_unfit(world, options);
  require_no_records(options.records);
  const double viewer_seconds = static_cast<double>(world.viewers().size()) * world.scenario().duration_s;
  std::optional<ScratchFolder> scratch;
  if (options.records.empty())
    scratch.emplace(static_cast<std::uintmax_t>(viewer_seconds * kRecordBytesPerViewerSecond));
  const fs::path records = scratch ? scratch->path() : options.records;
  const std::unique_ptr<RecordStore> store = make_folder_store(records);
  // The children read a copy, since the original may be a pipe, or be edited before the encoder restarts.
  const fs::path scenario_file = records / "scenario-as-run.json";
  std::ofstream(scenario_file) << world.scenario().text;
  try {
    Trial trial(world, options, records, *store, scenario_file, progress);
    return trial.run() ? std::optional(trial.judge()) : std::nullopt;
  } catch (const std::runtime_error&) {
    if (interrupt() == 0) throw;
    return std::nullopt;
  }
}

void print_trial(const TrialResult& result, std::ostream& out, bool verbose) {
  print_report(result.report, out, verbose);
  ServerUsage relays;
  ServerUsage encoder;
  double busiest_s = 0;
  for (const auto& [server, usage] : result.usage) {
    if (server == Party::control()) continue;
    ServerUsage& sum = server.is_encoder() ? encoder : relays;
    sum.cpu_s += usage.cpu_s;
    sum.peak_memory_bytes = std::max(sum.peak_memory_bytes, usage.peak_memory_bytes);
    if (!server.is_encoder()) busiest_s = std::max(busiest_s, usage.cpu_s);
  }
  out << fmt::format("\nrelays: {:.1f} CPU s in all, {:.1f} for the busiest; {} MB for the largest. ",
                     relays.cpu_s, busiest_s, relays.peak_memory_bytes >> 20)
      << fmt::format("encoder: {:.1f} CPU s, {} MB\n", encoder.cpu_s, encoder.peak_memory_bytes >> 20);
  for (const std::string& crash : result.crashes) out << "FAILED: " << crash << '\n';
}

}  // namespace holdfast::inline lab
