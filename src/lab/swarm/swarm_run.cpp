#include "lab/swarm/swarm_run.h"

#include <fmt/core.h>
#include <sys/resource.h>

#include <ctime>
#include <istream>
#include <ostream>

#include "lab/swarm/interrupt.h"
#include "lab/swarm/live_schedule.h"
#include "lab/world/notes.h"
#include "service/records/usage_notes.h"

namespace holdfast::inline lab {
namespace {

constexpr Duration kProgressPeriod = 5s;
constexpr Duration kLongestSleep = 100ms;

void refuse_server_events(const Scenario& scenario) {
  for (std::size_t index = 0; index < scenario.events.size(); ++index) {
    const FaultSpec& event = scenario.events[index];
    const bool has_no_target = event.who.kind == TargetSpec::Kind::kControl ||
                               (event.who.kind == TargetSpec::Kind::kStandby && scenario.encoders == 1);
    if (acts_on_viewers(event) || has_no_target) continue;
    throw std::runtime_error(fmt::format(
        "events[{}]: a swarm cannot produce a `{}` of a server; use `holdfast trial`, or produce it "
        "yourself and pass --viewer-events-only",
        index, name_of(event.kind)));
  }
}

RelayId read_hub(const World& world, std::istream& hubs) {
  std::uint32_t id = 0;
  if (!(hubs >> id) || std::ranges::count(world.relays(), RelayId{id}, &RelayPlan::id) == 0) {
    throw std::runtime_error("--hubs-from-stdin: an event names the hub, and no id of a relay came");
  }
  return RelayId{id};
}

double cpu_seconds() {
  return static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
}

Lateness of_both_kinds(const SwarmStatus& status) {
  Lateness lateness = status.lateness;
  lateness.keep_worse(status.modelled_lateness);
  return lateness;
}

class Progress {
 public:
  Progress(std::ostream& out, TrueTime end) : out_(out), end_(end) {}

  void show(TrueTime now, const SwarmStatus& status) {
    if (now < shown_at_ + kProgressPeriod) return;
    const double cpu = cpu_seconds();
    const double cores = (cpu - std::exchange(cpu_, cpu)) / to_seconds(kProgressPeriod);
    peak_cores_ = std::max(peak_cores_, cores);
    shown_at_ += kProgressPeriod;
    const Duration sum = of_both_kinds(status).noticeable;
    const Duration late = sum - std::exchange(late_, sum);
    out_ << fmt::format(
        "{:4} of {} s: {} of {} viewers present, {} watching, {} refused; swarm {:.1f} cores{}\n", now / 1s,
        end_ / 1s, status.present, status.planned, status.watching, status.refused, cores,
        late > Lateness::kNoticeable ? fmt::format(", RUNNING LATE for {} ms", late / 1ms) : "");
  }

  void sum_up(const SwarmStatus& status) {
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    const Lateness lateness = of_both_kinds(status);
    out_ << fmt::format(
        "swarm: {:.1f} CPU s, {:.1f} cores and {} MB at its peak; the slowest of its threads ({}) was {} ms "
        "late at worst, at {:.1f} s\n",
        cpu_seconds(), peak_cores_, usage.ru_maxrss / 1024, status.threads, lateness.worst / 1ms,
        to_seconds(lateness.worst_at));
    if (status.modelled > 0) sum_up_modelled(status);
    if (status.lateness.noticeable > 0s) {
      out_ << fmt::format(
          "warning: a thread of the swarm ran over {} ms late for {} ms in all, which its viewers "
          "felt as stalls, so freezes and delay may be overstated\n",
          Lateness::kNoticeable / 1ms, status.lateness.noticeable / 1ms);
    }
  }

 private:
  void sum_up_modelled(const SwarmStatus& status) {
    out_ << fmt::format(
        "swarm: {} viewers lived in modelled time, and answered {} ms late at worst; the {} in real time "
        "were "
        "{} ms late at worst\n",
        status.modelled, status.modelled_lateness.worst / 1ms, status.planned - status.modelled,
        status.lateness.worst / 1ms);
    if (status.overflowed_batches == 0) return;
    out_ << fmt::format(
        "warning: the swarm's sockets overflowed, and lost {} batches of packets that no link did: raise "
        "net.core.rmem_max, or give it more cores\n",
        status.overflowed_batches);
  }

  std::ostream& out_;
  TrueTime end_;
  TrueTime shown_at_{};
  double cpu_ = cpu_seconds();
  double peak_cores_ = 0;
  Duration late_{};
};

}  // namespace

void run_swarm(const World& world, const SwarmRunOptions& options, std::ostream& out,
               std::ostream& progress) {
  if (!options.viewer_events_only) refuse_server_events(world.scenario());
  if (options.hubs == nullptr && std::ranges::any_of(world.scenario().events, names_hub)) {
    throw std::runtime_error("events: a swarm cannot see which relay is the `hub`; pass --hubs-from-stdin");
  }
  if (options.swarm.start && *options.swarm.start < WallClock().now()) {
    throw std::runtime_error("--start-at: that time has passed");
  }
  const auto store = options.records.empty() ? nullptr : make_folder_store(options.records);
  std::optional<UsageNotes> usage;
  if (store) usage.emplace(*store, LogOwner{NodeRole::kViewers});
  Swarm swarm(world, options.swarm, store.get());
  const RunClock& clock = swarm.clock();
  out << fmt::format("{{\"start_us\":{}}}\n", clock.start().count()) << std::flush;
  const bool notes_world = store && options.swarm.share == 0;
  if (notes_world) note_world(world, clock.start(), *store);

  LiveSchedule schedule(world, clock, options.records,
                        {.is_admitted = [&](std::uint32_t viewer) { return swarm.is_admitted(viewer); },
                         .hub = [&] { return read_hub(world, *options.hubs); }});
  Progress meter(progress, world.end());
  while (clock.now() < world.end() && interrupt() == 0) {
    const auto faults = schedule.wait(std::min(world.end(), clock.now() + kLongestSleep));
    for (const Fault& fault : faults) swarm.apply(fault);
    swarm.promise_calm(std::min(world.end(), schedule.calm_until()));
    for (const Fault& fault : faults) {
      const bool own = fault.target.is_server() ? notes_world : store && swarm.holds(fault.target);
      if (own && acts_on_viewers(fault)) note_fault(world, fault, clock.start(), *store);
    }
    meter.show(clock.now(), swarm.status());
  }
  if (notes_world) store->note(RunEndNote{clock.start() + std::min(clock.now(), world.end())});
  swarm.finish();
  if (!options.ends_silently) swarm.close_connections();
  meter.sum_up(swarm.status());
}

}  // namespace holdfast::inline lab
