#include "lab/trial/local_fleet.h"

#include <fmt/core.h>

#include <cmath>
#include <csignal>
#include <fstream>
#include <limits>

#include "core/wire/lecture_id.h"
#include "lab/swarm/interrupt.h"
#include "lab/swarm/warm_up.h"
#include "lab/world/timetable.h"
#include "service/access/secrets.h"
#include "transport/net/addresses.h"

namespace holdfast::inline lab {
namespace {

constexpr Duration kStartTime = 30s;
constexpr std::size_t kDescriptorsPerServer = 8;

void append(std::vector<std::string>& list, const std::vector<std::string>& more) {
  list.insert(list.end(), more.begin(), more.end());
}

// A signal carries 24 days at most, and steps add up.
void step_wall_clock(Process& server, Duration step) {
  constexpr std::int64_t kMost = std::numeric_limits<int>::max();
  for (std::int64_t left_ms = step / 1ms; left_ms != 0;) {
    const std::int64_t part_ms = std::clamp(left_ms, -kMost, kMost);
    server.signal(SIGRTMIN + 1, static_cast<int>(part_ms));
    left_ms -= part_ms;
  }
}

}  // namespace

std::string LocalFleet::name_of(Party server) const {
  if (!server.is_encoder()) return fmt::format("relay-{}", server.index);
  const Lecture& lecture = world_.lectures()[server.lecture()];
  return (world_.names_lectures() ? lecture.name + "-" : "") +
         (lecture.encoders == 1 ? "encoder" : fmt::format("encoder-{}", server.slot() + 1));
}

LocalFleet::LocalFleet(const World& world, FleetOptions options)
    : world_(world), options_(std::move(options)), servers_(plan(world)), switch_(world, fleet_addresses()) {
  options_.environment.push_back("HOLDFAST_FLEET_SECRET=" + make_secret());
  for (auto& [party, server] : servers_) {
    const TrueTime from = party.is_encoder() ? world.lectures()[party.lecture()].from : TrueTime{};
    if (from > TrueTime{}) {
      server.dead_until = from;
    } else {
      start(party);
    }
  }
  const Instant deadline = monotonic_now() + kStartTime;
  for (const auto& [party, server] : servers_) {
    if (server.process) await(party, deadline);
  }
}

std::map<Party, LocalFleet::Server> LocalFleet::plan(const World& world) {
  reserve_descriptors(world.relays().size() * kDescriptorsPerServer, "run fewer relays");
  std::map<Party, Server> servers;
  for (const Party server : world.servers()) servers[server];
  return servers;
}

std::map<Party, Address> LocalFleet::fleet_addresses() const {
  std::map<Party, Address> addresses;
  for (const auto& [party, server] : servers_) addresses[party] = loopback_address(server.fleet_port.port());
  return addresses;
}

std::vector<std::string> LocalFleet::relay_addresses() const {
  std::vector<std::string> addresses;
  for (const auto& [party, server] : servers_) {
    if (!party.is_encoder()) addresses.push_back(loopback(server.viewer_port));
  }
  return addresses;
}

FleetConfig LocalFleet::write_config() const {
  std::vector<Address> encoders(world_.encoder_count());
  for (std::uint32_t index = 0; index < encoders.size(); ++index)
    encoders[index] = switch_.public_address(Party::encoder(index));
  std::vector<ListedRelay> relays;
  relays.reserve(world_.relays().size());
  for (const RelayPlan& relay : world_.relays())
    relays.push_back({raw(relay.id), world_.scenario().sites[relay.site].name});
  if (!world_.names_lectures()) return {encoders, relays};
  for (ListedRelay& relay : relays)
    relay.advertise = loopback(servers_.at(Party::relay(RelayId{relay.id})).viewer_port);
  std::vector<StreamSettings> streams;
  for (const PlacedLecture& placed : place_timetable(world_)) {
    const auto lecture = static_cast<std::uint32_t>(streams.size());
    StreamSettings& stream = streams.emplace_back(StreamSettings{world_.lectures()[lecture].name});
    for (std::uint32_t slot = 0; slot < world_.encoder_count(lecture); ++slot)
      stream.encoders.push_back(format_address(switch_.public_address(Party::encoder(slot, lecture))));
    for (const RelayId relay : placed.placement.relays) stream.carriers.push_back(raw(relay));
  }
  return {{loopback_address(silent_port_.port())}, relays, kFrontDoorStream, streams};
}

std::vector<std::string> LocalFleet::encoder_arguments(Party party) const {
  const Lecture& lecture = world_.lectures()[party.lecture()];
  const TrueTime screen_started =
      screen_started_ + lecture.from - Duration{1s} * lecture.first_frame / lecture.stream.fps;
  std::vector<std::string> arguments{"encoder", fmt::format("--id={}", party.slot() + 1),
                                     "--listen=" + loopback(servers_.at(party).fleet_port),
                                     fmt::format("--max-mbps={}", lecture.max_mbps),
                                     fmt::format("--screen-started-us={}", screen_started.count())};
  if (lecture.playout_ms) arguments.push_back(fmt::format("--playout-ms={}", *lecture.playout_ms));
  if (world_.names_lectures()) {
    append(arguments,
           {"--stream=" + lecture.name, fmt::format("--seed={}", world_.content_seed(party.lecture()))});
  }
  append(arguments, options_.encoder_arguments);
  return arguments;
}

// Either encoder may be down, so each is told once it is up.
TrueTime LocalFleet::end_lectures(TrueTime now) {
  TrueTime next = kForever;
  for (const auto& [party, server] : servers_) {
    if (!party.is_encoder() || ending_.contains(party)) continue;
    const Lecture& lecture = world_.lectures()[party.lecture()];
    if (now < lecture.until) next = std::min(next, lecture.until);
    if (now < lecture.until || !is_running(party)) continue;
    Launch launch{.program = options_.program,
                  .arguments = {"lecture", "end", format_lecture_id(lecture.id), "--stream=" + lecture.name,
                                "--admin=" + loopback(server.admin_port), config_.flag()},
                  .environment = options_.environment};
    if (!options_.logs.empty()) launch.log = options_.logs / (name_of(party) + "-end.log");
    ending_[party] = std::make_unique<Process>(launch);
  }
  return next;
}

void LocalFleet::start(Party party) {
  Server& server = servers_.at(party);
  Launch launch{.program = options_.program, .environment = options_.environment};
  if (party.is_encoder()) {
    launch.arguments = encoder_arguments(party);
  } else {
    const RelayPlan& relay = world_.relay(RelayId{party.index});
    launch.arguments = {"relay",
                        fmt::format("--id={}", party.index),
                        "--listen=" + loopback(server.viewer_port),
                        "--fleet-listen=" + loopback(server.fleet_port),
                        fmt::format("--max-viewers={}", relay.max_viewers),
                        fmt::format("--egress-mbps={}", relay.egress_mbps),
                        fmt::format("--threads={}", world_.scenario().sites[relay.site].threads.value_or(
                                                        options_.relay_threads))};
    append(launch.arguments, options_.relay_arguments);
  }
  append(launch.arguments, {config_.flag(), "--admin-listen", loopback(server.admin_port)});
  if (!options_.records.empty()) append(launch.arguments, {"--records", options_.records});
  if (!options_.logs.empty()) launch.log = options_.logs / (name_of(party) + ".log");
  server.process = std::make_unique<Process>(launch);
  server.dead_until = kForever;
  server.killed = server.draining = false;
  if (server.paused_until) server.process->signal(SIGSTOP);
}

void LocalFleet::await(Party party, Instant deadline) {
  const Server& server = servers_.at(party);
  while (!server.up) {
    read_news(party, 50ms);
    if (interrupt() != 0) throw std::runtime_error("interrupted");
    if (const auto ending = server.process->wait({}))
      throw std::runtime_error(obituary(party, ending->describe()));
    if (monotonic_now() > deadline) throw std::runtime_error(obituary(party, "did not come up"));
  }
}

void LocalFleet::read_news(Party party, Duration timeout) {
  Server& server = servers_.at(party);
  const std::optional<std::string> line = server.process->read_line(timeout);
  if (!line ||
      !line->starts_with(party.is_encoder() || world_.names_lectures() ? R"({"ready")" : R"({"attached")"))
    return;
  server.up = true;
  // Its machine's clocks stay wrong across a restart.
  if (server.drift_ppm != 0) server.process->signal(SIGRTMIN, server.drift_ppm);
  step_wall_clock(*server.process, server.step);
}

void LocalFleet::apply(const Fault& fault, const RunClock& clock) {
  switch_.apply(fault, clock);
  Server& server = servers_.at(fault.target);
  switch (fault.kind) {
    case Disruption::kKill:  // No server keeps anything on disk, so every `state` is the same.
      if (server.process) server.process->signal(SIGKILL);
      server.dead_until = server.killed ? std::max(server.dead_until, fault.until) : fault.until;
      server.killed = true;
      server.up = false;
      break;
    case Disruption::kPause:
    case Disruption::kStall:
      if (server.process) server.process->signal(SIGSTOP);
      server.paused_until = std::max(server.paused_until.value_or(fault.until), fault.until);
      break;
    case Disruption::kClock:
      server.drift_ppm = static_cast<int>(std::lround(fault.drift_ppm));
      server.drift_until = fault.until;
      server.step += fault.step;
      if (server.up) {
        server.process->signal(SIGRTMIN, server.drift_ppm);
        step_wall_clock(*server.process, fault.step);
      }
      break;
    case Disruption::kDrain:
      restart_gently(fault.target);
      break;
    default:
      break;
  }
}

void LocalFleet::restart_gently(Party party) {
  Server& server = servers_.at(party);
  if (!server.up) return;
  server.process->signal(SIGTERM);
  server.draining = true;
  server.up = false;
}

TrueTime LocalFleet::tend(TrueTime now) {
  TrueTime next = end_lectures(now);
  for (auto& [party, server] : servers_) {
    if (server.paused_until && now >= *server.paused_until) {
      server.paused_until.reset();
      if (server.process) server.process->signal(SIGCONT);
    }
    if (now >= server.drift_until && std::exchange(server.drift_ppm, 0) != 0 && server.up) {
      server.process->signal(SIGRTMIN, 0);
    }
    if (server.process && now >= server.dead_until) server.process->kill();
    if (const auto ending = server.process ? server.process->wait({}) : std::nullopt) {
      const bool asked = server.killed ? ending->signal == SIGKILL || server.draining
                                       : server.draining && ending->signal == 0 && ending->exit_code == 0;
      if (!asked) {
        crashes_.push_back(
            obituary(party, fmt::format("{} at {:.1f} s", ending->describe(), to_seconds(now))));
      }
      if (server.draining && !server.killed) server.dead_until = now;
      bury(server, *ending);
    }
    if (now >= server.dead_until) start(party);
    if (server.process && !server.up && !server.killed && !server.draining) read_news(party, {});
    next = std::min({next, server.dead_until, server.paused_until.value_or(kForever)});
  }
  return next;
}

void LocalFleet::bury(Server& server, const Ending& ending) {
  server.usage.cpu_s += ending.cpu_s;
  server.usage.peak_memory_bytes = std::max(server.usage.peak_memory_bytes, ending.peak_memory_bytes);
  server.process.reset();
  server.up = false;
}

std::string LocalFleet::obituary(Party party, const std::string& what) const {
  std::string last;
  std::ifstream log(options_.logs.empty() ? "" : options_.logs / (name_of(party) + ".log"));
  for (std::string line; std::getline(log, line);) last = line;
  return fmt::format("{} {}{}", name_of(party), what, last.empty() ? "" : ": " + last);
}

std::map<Party, ServerUsage> LocalFleet::stop() {
  for (const auto& [party, server] : servers_) {
    if (server.process) server.process->signal(SIGKILL);
  }
  std::map<Party, ServerUsage> usage;
  for (auto& [party, server] : servers_) {
    if (server.process) bury(server, server.process->kill());
    server.dead_until = kForever;
    usage[party] = server.usage;
  }
  return usage;
}

}  // namespace holdfast::inline lab
