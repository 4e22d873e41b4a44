#include "lab/swarm/viewer_thread.h"

#include "lab/swarm/warm_up.h"
#include "lab/world/notes.h"

namespace holdfast::inline lab {
namespace {

constexpr Duration kTick = 1ms;
// A round of the loop that read this many sockets may have left some unread.
constexpr std::size_t kBusyRound = 128;

}  // namespace

ViewerThread::ViewerThread(SwarmCommons& swarm, const std::vector<std::uint32_t>& viewers, RecordStore* store,
                           std::span<std::atomic<Standing>> standings)
    : commons_(swarm), wake_at_(viewers.size()) {
  for (const std::uint32_t index : viewers) {
    const ViewerPlan& plan = swarm.world.viewers()[index];
    SharedLink* shared_link =
        plan.group ? &groups_.try_emplace(*plan.group, swarm.world.groups()[*plan.group]).first->second
                   : nullptr;
    std::unique_ptr<Recorder>& log = logs_[plan.lecture];
    const LogOwner owner{.role = NodeRole::kViewers, .lecture = noted_id(swarm.world, plan.lecture)};
    if (!log) log = store != nullptr ? store->open_log(owner, wall_) : std::make_unique<NullRecorder>();
    const SimulatedViewer::Outputs outputs{*log, store, standings[index], wake_at_[viewers_.size()]};
    by_index_[index] = &viewers_.emplace_back(commons_, plan, shared_link, outputs);
  }
  thread_ = std::thread([this] {
    const std::vector<Bytes> reserve = reserve_memory(viewers_.size());
    ready_ = true;
    ready_.notify_one();
    started_.wait(false);
    try {
      commons_.loop.run([this](Instant /*now*/) { return turn(); });
    } catch (const std::exception&) {
      const std::scoped_lock lock(mutex_);
      failure_ = std::current_exception();
    }
  });
}

Instant ViewerThread::turn() {
  const TrueTime now = commons_.swarm.clock.now();
  if (now - expected_ > kTick && now > 0s) {
    const Duration late = now - expected_;
    const std::scoped_lock lock(mutex_);
    if (late > Lateness::kNoticeable) lateness_.noticeable += late;
    if (late > lateness_.worst) {
      lateness_.worst = late;
      lateness_.worst_at = now;
    }
  }
  if (commons_.websockets > 0) commons_.web.poll();
  run_due_viewers(now);
  wait_for_tick(now);
  return kLongAgo;
}

// In order of time, so that no viewer is always first at a queue that it shares.
void ViewerThread::run_due_viewers(TrueTime now) {
  due_.clear();
  for (std::size_t position = 0; position < wake_at_.size(); ++position) {
    if (wake_at_[position] > now) continue;
    due_.emplace_back(wake_at_[position], position);
    viewers_[position].prefetch_own();
  }
  std::ranges::sort(due_);
  // In a loop of its own, many viewers' waits for memory overlap.
  for (const auto& [at, position] : due_) viewers_[position].prefetch_connections();
  for (const auto& [at, position] : due_) viewers_[position].prefetch(now);
  for (const auto& [at, position] : due_) viewers_[position].run(commons_.swarm.clock.now());
}

// Sleeping outside the loop's wait spares the relays the cost of waking this thread for each packet.
void ViewerThread::wait_for_tick(TrueTime began) {
  expected_ = began + kTick;
  if (std::exchange(commons_.sockets_read, 0) < kBusyRound) commons_.swarm.clock.sleep_until(expected_);
}

void ViewerThread::apply(const Fault& fault) {
  const bool posted = commons_.loop.post([this, fault] {
    if (fault.target.role == Party::Role::kGroup) {
      groups_.at(fault.target.index).apply(fault);
    } else {
      by_index_.at(fault.target.index)->disrupt(fault);
    }
  });
  if (!posted) throw std::runtime_error("the swarm is too far behind to apply an event");
}

Lateness ViewerThread::lateness() const {
  const std::scoped_lock lock(mutex_);
  return lateness_;
}

void ViewerThread::check() const {
  const std::scoped_lock lock(mutex_);
  if (failure_) std::rethrow_exception(failure_);
}

void ViewerThread::stop() {
  commons_.loop.stop();
  if (!thread_.joinable()) return;
  start();
  thread_.join();
}

void ViewerThread::note_bytes() const {
  for (const SimulatedViewer& viewer : viewers_) viewer.note_bytes();
}

void ViewerThread::close_connections() {
  for (SimulatedViewer& viewer : viewers_) viewer.close_connections(commons_.swarm.clock.now());
}

bool ViewerThread::drain() {
  bool is_busy = false;
  for (SimulatedViewer& viewer : viewers_) is_busy |= viewer.drain(commons_.swarm.clock.now());
  return is_busy;
}

}  // namespace holdfast::inline lab
