#include "lab/swarm/swarm.h"

#include "lab/swarm/viewer_thread.h"
#include "lab/swarm/warm_up.h"
#include "transport/net/process_room.h"

namespace holdfast::inline lab {
namespace {

constexpr std::size_t kViewersPerThread = 125;
constexpr std::size_t kModelledViewersPerThread = 250;
// Each connection has a socket, as in a browser, and a viewer that fails over holds a few.
constexpr std::size_t kDescriptorsPerViewer = 3;
constexpr const char* kAdvice = "divide the viewers among swarms with --share";
constexpr Duration kUsualJoinTime = 3s;
constexpr Duration kLongestParting = 1s;

// Says beside which relay each viewer runs. Every share must ask about all viewers, in the same order.
class Lodgings {
 public:
  Lodgings(const World& world, const SwarmOptions& options) : world_(world), pct_(options.scattered_pct) {
    for (const RelayPlan& relay : world.relays()) {
      if (std::ranges::count(options.scattered, raw(relay.id)) > 0) {
        asked_[relay.id] = 0;
      } else {
        hosts_[relay.site].push_back(relay.id);
      }
    }
  }

  RelayId next(RelayId home) {
    std::vector<RelayId>& hosts = hosts_[world_.relays()[world_.position(home)].site];
    if (!asked_.contains(home) || hosts.empty() || ++asked_[home] * pct_ % 100 >= pct_) return home;
    std::ranges::rotate(hosts, hosts.begin() + 1);
    return hosts.back();
  }

 private:
  const World& world_;
  std::size_t pct_;
  std::map<RelayId, std::size_t> asked_;                 // of those that are scattered
  std::map<std::uint32_t, std::vector<RelayId>> hosts_;  // the others by site, with the next in turn first
};

std::vector<std::uint32_t> viewers_of_share(const World& world, const SwarmOptions& options) {
  std::vector<std::uint32_t> viewers;
  Lodgings lodgings(world, options);
  std::size_t turn = 0;
  std::size_t share = 0;
  for (const ViewerPlan& plan : world.viewers()) {
    if (group_leader(world, plan.index) == plan.index) {
      const std::size_t host = world.position(lodgings.next(plan.contacts.front()));
      share =
          options.shares_by_home ? host * options.shares / world.relays().size() : turn++ % options.shares;
    }
    if (share == options.share) viewers.push_back(plan.index);
  }
  // One relay's viewers mostly share a thread, and so seldom wait for its gate's lock.
  std::ranges::stable_sort(viewers, {}, [&](std::uint32_t viewer) {
    return world.viewers()[group_leader(world, viewer)].contacts.front();
  });
  return viewers;
}

std::set<RelayId> homes_of(const World& world, const std::vector<std::uint32_t>& viewers) {
  std::set<RelayId> homes;
  for (const std::uint32_t viewer : viewers) homes.insert(world.viewers()[viewer].contacts.front());
  return homes;
}

// `wanted` is for both kinds together, or zero.
std::size_t threads_for(ViewerTime time, std::size_t viewers, std::size_t all_viewers, unsigned wanted) {
  if (wanted > 0) return std::max<std::size_t>(1, wanted * viewers / all_viewers);
  const std::size_t each = time == ViewerTime::kReal ? kViewersPerThread : kModelledViewersPerThread;
  return std::min<std::size_t>((viewers + each - 1) / each, measure_room().busy_threads());
}

}  // namespace

struct Swarm::State {
  State(const World& world, const SwarmOptions& options, const std::vector<std::uint32_t>& viewers)
      : directory(world, options.fleet, homes_of(world, viewers)),
        students(options.students, world.viewers().size()),
        commons{world, directory, students, RunClock()},
        standings(world.viewers().size()),
        worker_of(world.viewers().size()) {}

  [[nodiscard]] ViewerThread* worker_for(Party party) const {
    if (party.is_server()) return nullptr;
    return worker_of[party.role == Party::Role::kGroup ? commons.world.groups()[party.index].first_viewer
                                                       : party.index];
  }

  void add_workers(ViewerTime time, const std::vector<std::uint32_t>& viewers, std::size_t threads,
                   RecordStore* store) {
    for (std::size_t thread = 1, first = 0; first < viewers.size(); ++thread) {
      std::size_t last = std::max(first + 1, viewers.size() * thread / threads);
      while (last < viewers.size() && group_leader(commons.world, viewers[last]) != viewers[last]) ++last;
      const std::vector<std::uint32_t> own(viewers.begin() + first, viewers.begin() + last);
      ViewerThread& worker = workers.emplace_back(commons, time, own, store, standings);
      for (const std::uint32_t viewer : own) worker_of[viewer] = &worker;
      first = last;
    }
  }

  SwarmDirectory directory;
  StudentBody students;
  SwarmCommons commons;
  std::vector<std::atomic<Standing>> standings;
  std::vector<ViewerThread*> worker_of;  // null for a viewer of another share
  std::deque<ViewerThread> workers;
};

Swarm::Swarm(const World& world, const SwarmOptions& options, RecordStore* store) {
  const std::vector<std::uint32_t> viewers = viewers_of_share(world, options);
  const std::vector<ViewerTime> times =
      draw_viewer_times(world, options.viewer_time.value_or(usual_time(world)));
  std::map<ViewerTime, std::vector<std::uint32_t>> by_time;
  std::size_t descriptors = 0;
  for (const std::uint32_t viewer : viewers) {
    by_time[times[viewer]].push_back(viewer);
    if (times[viewer] == ViewerTime::kReal || world.viewers()[viewer].udp_blocked)
      descriptors += kDescriptorsPerViewer;
  }
  reserve_descriptors(descriptors, kAdvice);
  keep_memory();
  state_ = std::make_unique<State>(world, options, viewers);
  if (!std::ranges::all_of(state_->directory.addresses(), PortPool::gives_own_addresses))
    reserve_descriptors(descriptors + by_time[ViewerTime::kModelled].size(), kAdvice);
  for (const RelayPlan& relay : world.relays())
    state_->commons.gates.emplace_back(world, Party::relay(relay.id));
  for (const auto& [time, own] : by_time) {
    if (!own.empty())
      state_->add_workers(time, own, threads_for(time, own.size(), viewers.size(), options.threads), store);
  }
  for (ViewerThread& worker : state_->workers) worker.await_ready();
  state_->commons.clock = options.start ? RunClock(*options.start) : RunClock();
  for (ViewerThread& worker : state_->workers) worker.start();
}

Swarm::~Swarm() = default;

const RunClock& Swarm::clock() const {
  return state_->commons.clock;
}

bool Swarm::holds(Party party) const {
  return state_->worker_for(party) != nullptr;
}

bool Swarm::is_admitted(std::uint32_t viewer) const {
  if (holds(Party::viewer(viewer))) return state_->standings[viewer] >= Standing::kSeated;
  const ViewerPlan& plan = state_->commons.world.viewers()[viewer];
  const TrueTime now = clock().now();
  return plan.join_at + kUsualJoinTime <= now && now < plan.leave_at;
}

void Swarm::apply(const Fault& fault) {
  if (fault.target.role == Party::Role::kRelay) {
    state_->commons.gates[state_->commons.world.position(RelayId{fault.target.index})].apply(fault);
  } else if (ViewerThread* worker = state_->worker_for(fault.target)) {
    worker->apply(fault);
  }
}

void Swarm::promise_calm(TrueTime until) {
  for (ViewerThread& worker : state_->workers) {
    if (worker.is_modelled()) worker.promise_calm(until - 1us);
  }
}

SwarmStatus Swarm::status() const {
  SwarmStatus status{.threads = static_cast<unsigned>(state_->workers.size())};
  for (std::size_t viewer = 0; viewer < state_->standings.size(); ++viewer) {
    const Standing standing = state_->standings[viewer];
    const ViewerThread* worker = state_->worker_of[viewer];
    status.planned += worker != nullptr ? 1 : 0;
    status.modelled += worker != nullptr && worker->is_modelled() ? 1 : 0;
    status.present += standing != Standing::kAbsent ? 1 : 0;
    status.seated += standing >= Standing::kSeated ? 1 : 0;
    status.watching += standing == Standing::kWatching ? 1 : 0;
    status.refused += standing == Standing::kRefused ? 1 : 0;
  }
  for (const ViewerThread& worker : state_->workers) {
    worker.check();
    (worker.is_modelled() ? status.modelled_lateness : status.lateness).keep_worse(worker.lateness());
    status.overflowed_batches += worker.overflowed_batches();
  }
  return status;
}

void Swarm::finish() {
  for (ViewerThread& worker : state_->workers) worker.stop();
  for (const ViewerThread& worker : state_->workers) worker.note_bytes();
}

void Swarm::close_connections() {
  for (ViewerThread& worker : state_->workers) worker.close_connections();
  const TrueTime deadline = clock().now() + kLongestParting;
  for (bool is_busy = true; is_busy && clock().now() < deadline;) {
    clock().sleep_until(clock().now() + 1ms);
    is_busy = false;
    for (ViewerThread& worker : state_->workers) is_busy |= worker.drain();
  }
}

}  // namespace holdfast::inline lab
