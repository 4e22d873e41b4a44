#include "lab/trial/local_fleet.h"

#include <fmt/core.h>

#include <cmath>
#include <csignal>
#include <fstream>
#include <limits>

#include "lab/swarm/interrupt.h"
#include "lab/swarm/warm_up.h"
#include "service/access/secrets.h"
#include "transport/net/addresses.h"

namespace holdfast::inline lab {
namespace {

constexpr Duration kStartTime = 30s;
// An agent leaves an encoder running for about so long after its lecture.
constexpr Duration kEncoderStays = 3s;
constexpr std::size_t kDescriptorsPerServer = 8;

void append(std::vector<std::string>& list, const std::vector<std::string>& more) {
  list.insert(list.end(), more.begin(), more.end());
}

// Of the time, in which it may run.
double usual_share(const World& world, Party server) {
  if (!server.is_relay()) return 1;
  return std::min(world.scenario().sites[world.relay(RelayId{server.index}).site].cores.value_or(1), 1.0);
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
  if (server == Party::control()) return "control";
  if (server.is_relay()) return fmt::format("relay-{}", server.index);
  const Lecture& lecture = world_.lectures()[server.lecture()];
  return (world_.names_lectures() ? lecture.name + "-" : "") +
         (lecture.encoders == 1 ? "encoder" : fmt::format("encoder-{}", server.slot() + 1));
}

LocalFleet::LocalFleet(const World& world, FleetOptions options)
    : world_(world),
      options_(std::move(options)),
      secret_(make_secret()),
      servers_(plan(world)),
      switch_(world, fleet_addresses()) {
  options_.environment.push_back("HOLDFAST_FLEET_SECRET=" + secret_);
  if (world.names_lectures())
    campus_.emplace(world, campus_addresses(), loopback(servers_.at(Party::control()).admin_port), secret_);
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
  for (const Party server : world.servers())
    servers[server].slices.slow_down(usual_share(world, server), kForever);
  return servers;
}

std::map<Party, Address> LocalFleet::fleet_addresses() const {
  std::map<Party, Address> addresses;
  for (const auto& [party, server] : servers_) addresses[party] = loopback_address(server.fleet_port.port());
  addresses.erase(Party::control());
  return addresses;
}

std::vector<std::string> LocalFleet::relay_addresses() const {
  std::vector<std::string> addresses;
  for (const auto& [party, server] : servers_) {
    if (party.is_relay()) addresses.push_back(loopback(server.viewer_port));
  }
  return addresses;
}

std::vector<Address> LocalFleet::encoders_of(std::uint32_t lecture) const {
  std::vector<Address> encoders(world_.encoder_count(lecture));
  for (std::uint32_t slot = 0; slot < encoders.size(); ++slot)
    encoders[slot] = switch_.public_address(Party::encoder(slot, lecture));
  return encoders;
}

ListedRelay LocalFleet::listed(RelayId relay) const {
  return {raw(relay), world_.scenario().sites[world_.relay(relay).site].name};
}

FleetConfig LocalFleet::write_config() const {
  std::vector<ListedRelay> relays;
  relays.reserve(world_.relays().size());
  for (const RelayPlan& relay : world_.relays()) relays.push_back(listed(relay.id));
  return {encoders_of(0), relays};
}

CampusAddresses LocalFleet::campus_addresses() const {
  return {[this](Party server) { return switch_.public_address(server); },
          [this](RelayId relay) { return loopback(servers_.at(Party::relay(relay)).viewer_port); }};
}

std::vector<std::string> LocalFleet::relay_arguments(Party party) const {
  const Server& server = servers_.at(party);
  const RelayPlan& relay = world_.relay(RelayId{party.index});
  const std::uint32_t threads = world_.scenario().sites[relay.site].threads.value_or(options_.relay_threads);
  std::vector<std::string> arguments{"relay",
                                     fmt::format("--id={}", party.index),
                                     "--listen=" + loopback(server.viewer_port),
                                     "--fleet-listen=" + loopback(server.fleet_port),
                                     fmt::format("--max-viewers={}", relay.max_viewers),
                                     fmt::format("--egress-mbps={}", relay.egress_mbps),
                                     fmt::format("--threads={}", threads)};
  append(arguments, options_.relay_arguments);
  return arguments;
}

std::vector<std::string> LocalFleet::encoder_arguments(Party party) const {
  const Lecture& lecture = world_.lectures()[party.lecture()];
  const TrueTime screen_started =
      screen_started_ + lecture.from - Duration{1s} * lecture.first_frame / lecture.stream.fps;
  std::vector<std::string> arguments{"encoder",
                                     fmt::format("--screen-started-us={}", screen_started.count())};
  if (campus_) {
    append(arguments, {"--pooled", fmt::format("--seed={}", world_.content_seed(party.lecture()))});
  } else {
    append(arguments,
           {fmt::format("--id={}", party.slot() + 1), "--listen=" + loopback(servers_.at(party).fleet_port),
            fmt::format("--max-mbps={}", lecture.max_mbps)});
    if (lecture.guaranteed_mbps > 0)
      arguments.push_back(fmt::format("--guaranteed-mbps={}", lecture.guaranteed_mbps));
    if (lecture.playout_ms) arguments.push_back(fmt::format("--playout-ms={}", *lecture.playout_ms));
  }
  append(arguments, options_.encoder_arguments);
  return arguments;
}

void LocalFleet::give_agent(Party encoder, Launch& launch) {
  const Lecture& lecture = world_.lectures()[encoder.lecture()];
  Server& server = servers_.at(encoder);
  Duty duty{.playout_ms = lecture.playout_ms, .slot = encoder.slot()};
  duty.server.fleet_secret = secret_;
  duty.server.records = options_.records;
  server.agent.emplace(std::move(duty), lecture.id, loopback_address(server.fleet_port.port()));
  server.agent->follow(*campus_->bulletin_of(encoder));
  launch.input = server.agent->listener();
}

void LocalFleet::begin(const RunClock& clock) {
  if (campus_) campus_->begin(clock);
}

void LocalFleet::tend_campus(TrueTime now) {
  if (is_running(Party::control())) campus_->tend(now);
  for (auto& [party, server] : servers_) {
    if (!party.is_encoder()) continue;
    if (server.agent) server.agent->follow(*campus_->bulletin_of(party));
    if (now - kEncoderStays < world_.lectures()[party.lecture()].until) continue;
    if (server.process) server.process->signal(SIGKILL);
    server.killed = true;
    server.dead_until = kForever;
  }
}

void LocalFleet::start(Party party) {
  Server& server = servers_.at(party);
  Launch launch{.program = options_.program,
                .arguments = {"control", "--config=/dev/null"},
                .environment = options_.environment};
  if (party.is_encoder()) launch.arguments = encoder_arguments(party);
  if (party.is_relay()) {
    launch.arguments = relay_arguments(party);
    launch.environment.push_back(fmt::format("HOLDFAST_FLEET_CLASS_SIZE={}", world_.scenario().class_size));
  }
  if (campus_) party.is_encoder() ? give_agent(party, launch) : campus_->enlist(party, launch);
  if (party.is_relay() || !campus_) {
    append(launch.arguments, {config_.flag(), "--admin-listen", loopback(server.admin_port)});
    if (!options_.records.empty()) append(launch.arguments, {"--records", options_.records});
  }
  if (!options_.logs.empty()) launch.log = options_.logs / (name_of(party) + ".log");
  server.process = std::make_unique<Process>(launch);
  server.dead_until = kForever;
  server.killed = server.draining = false;
  server.is_stopped = server.paused_until.has_value();
  if (server.is_stopped) server.process->signal(SIGSTOP);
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
  const char* const word = party.is_relay() && !campus_ ? R"({"attached")" : R"({"ready")";
  const bool has_come_up = server.agent ? server.agent->hears_pulse(timeout)
                                        : server.process->read_line(timeout).value_or("").starts_with(word);
  if (!has_come_up) return;
  server.up = true;
  // Its machine's clocks stay wrong across a restart.
  if (server.drift_ppm != 0) server.process->signal(SIGRTMIN, server.drift_ppm);
  step_wall_clock(*server.process, server.step);
}

void LocalFleet::apply(const Fault& fault, const RunClock& clock) {
  if (fault.target != Party::control()) switch_.apply(fault, clock);
  if (campus_) campus_->apply(fault);
  Server& server = servers_.at(fault.target);
  switch (fault.kind) {
    case Disruption::kKill:
      if (server.process) server.process->signal(SIGKILL);
      server.dead_until = server.killed ? std::max(server.dead_until, fault.until) : fault.until;
      server.killed = true;
      server.up = false;
      break;
    case Disruption::kPause:
    case Disruption::kStall:
      if (server.process) server.process->signal(SIGSTOP);
      server.paused_until = std::max(server.paused_until.value_or(fault.until), fault.until);
      server.is_stopped = true;
      break;
    case Disruption::kSlow:
      server.slices.slow_down(fault.share * usual_share(world_, fault.target), fault.until);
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
  if (campus_) tend_campus(now);
  TrueTime next = kForever;
  for (auto& [party, server] : servers_) {
    next = std::min(next, give_time(server, now));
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
    next = std::min(next, server.dead_until);
  }
  return next;
}

TrueTime LocalFleet::give_time(Server& server, TrueTime now) {
  if (server.paused_until && now >= *server.paused_until) server.paused_until.reset();
  const auto [runs, until] =
      server.paused_until ? TimeSlices::Spell{false, *server.paused_until} : server.slices.at(now);
  if (std::exchange(server.is_stopped, !runs) == runs && server.process)
    server.process->signal(runs ? SIGCONT : SIGSTOP);
  return until;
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
