#include "lab/swarm/viewer_thread.h"

#include "lab/swarm/warm_up.h"
#include "lab/world/notes.h"

namespace holdfast::inline lab {
namespace {

// A round of the loop that read this many sockets may have left some unread.
constexpr std::size_t kBusyRound = 128;
// In modelled time a heap that grows stalls nobody, so several viewers share the reserve of one.
constexpr std::size_t kModelledViewersInReserve = 4;

}  // namespace

ViewerThread::ViewerThread(SwarmCommons& swarm, ViewerTime time, std::vector<std::uint32_t> viewers,
                           RecordStore* store, std::span<std::atomic<Standing>> standings)
    : commons_(swarm, time),
      tick_(commons_.is_modelled() ? kModelledTick : kRealTick),
      wake_at_(viewers.size()) {
  const auto is_in_group = [&](std::uint32_t index) {
    return swarm.world.viewers()[index].group.has_value();
  };
  in_groups_ = viewers.size() - std::ranges::stable_partition(viewers, is_in_group).size();
  for (const std::uint32_t index : viewers) {
    const ViewerPlan& plan = swarm.world.viewers()[index];
    SharedLink* shared_link =
        plan.group ? &groups_.try_emplace(*plan.group, swarm.world.groups()[*plan.group]).first->second
                   : nullptr;
    std::unique_ptr<Recorder>& log = logs_[plan.lecture];
    const LogOwner owner{.role = NodeRole::kViewers, .lecture = noted_id(swarm.world, plan.lecture)};
    if (!log) log = store != nullptr ? store->open_log(owner, commons_) : std::make_unique<NullRecorder>();
    const SimulatedViewer::Outputs outputs{*log, store, standings[index], wake_at_[viewers_.size()]};
    by_index_[index] = &viewers_.emplace_back(commons_, plan, shared_link, outputs);
  }
  thread_ = std::thread([this] {
    const std::vector<Bytes> reserve =
        reserve_memory(viewers_.size() / (commons_.is_modelled() ? kModelledViewersInReserve : 1));
    ready_ = true;
    ready_.notify_one();
    started_.wait(false);
    try {
      commons_.loop.run([this](Instant /*now*/) { return turn(); });
      if (!commons_.is_modelled()) return;
      const TrueTime end = commons_.ports->read();
      for (SimulatedViewer& viewer : viewers_) viewer.catch_up(end);
    } catch (const std::exception&) {
      const std::scoped_lock lock(mutex_);
      failure_ = std::current_exception();
    }
  });
}

Instant ViewerThread::turn() {
  const TrueTime began = commons_.swarm.clock.now();
  note_lateness(began);
  if (commons_.websockets > 0) commons_.web.poll();
  commons_.is_modelled() ? run_in_modelled_time() : run_in_real_time(began);
  wait_for_tick(began);
  return kLongAgo;
}

void ViewerThread::note_lateness(TrueTime now) {
  const Duration late = now - expected_;
  if (late <= tick_ || now <= 0s) return;
  const std::scoped_lock lock(mutex_);
  if (late > Lateness::kNoticeable) lateness_.noticeable += late;
  if (late > lateness_.worst) {
    lateness_.worst = late;
    lateness_.worst_at = now;
  }
}

// In order of time, so that no viewer is always first at a queue that it shares.
void ViewerThread::find_due(std::span<const TrueTime> wake_at, TrueTime now) {
  due_.clear();
  for (const TrueTime& at : wake_at) {
    if (at > now) continue;
    viewers_[due_.emplace_back(at, &at - wake_at_.data()).second].prefetch_own();
  }
  std::ranges::sort(due_);
  // In a loop of its own, many viewers' waits for memory overlap.
  for (const auto& [at, position] : due_) viewers_[position].prefetch_connections();
  for (const auto& [at, position] : due_) viewers_[position].prefetch(now);
}

void ViewerThread::run_in_real_time(TrueTime now) {
  apply_faults();
  find_due(wake_at_, now);
  for (const auto& [at, position] : due_) viewers_[position].run(commons_.swarm.clock.now());
}

void ViewerThread::run_in_modelled_time() {
  const TrueTime now = commons_.ports->read([this] { run_ahead(); });
  overflowed_batches_.store(commons_.ports->overflowed_batches(), std::memory_order_relaxed);
  apply_faults();
  // Those who share a link go on together, a tick at a time, however late the thread is.
  while (groups_reached_ < now) {
    groups_reached_ = std::min(groups_reached_ + kModelledStep, now);
    catch_up(std::span(wake_at_).first(in_groups_), groups_reached_);
  }
  catch_up(std::span(wake_at_).subspan(in_groups_), now);
  commons_.ports->flush();
}

void ViewerThread::run_ahead() {
  // Each viewer's memory is fetched a level at a time, while those before it run.
  constexpr std::ptrdiff_t kLead = SimulatedViewer::kDeepestPrefetch + 1;
  const std::ptrdiff_t count = std::ssize(commons_.fed);
  const auto fed = [&](std::ptrdiff_t at) {
    return at >= 0 && at < count ? &viewers_[commons_.fed[at] - wake_at_.data()] : nullptr;
  };
  for (std::ptrdiff_t at = -kLead; at < count; ++at) {
    for (int depth = 0; depth < kLead; ++depth) {
      if (const SimulatedViewer* later = fed(at + kLead - depth)) later->prefetch_all(depth);
    }
    if (SimulatedViewer* viewer = fed(at)) viewer->run_ahead(calm_until_);
  }
  commons_.fed.clear();
}

void ViewerThread::catch_up(std::span<const TrueTime> wake_at, TrueTime until) {
  find_due(wake_at, until);
  for (const auto& [at, position] : due_) viewers_[position].catch_up(until);
}

// Sleeping outside the loop's wait spares the relays the cost of waking this thread for each packet.
void ViewerThread::wait_for_tick(TrueTime began) {
  expected_ = began + tick_;
  if (std::exchange(commons_.sockets_read, 0) < kBusyRound) commons_.swarm.clock.sleep_until(expected_);
}

void ViewerThread::apply(const Fault& fault) {
  post([this, fault] { faults_.push_back(fault); });
}

void ViewerThread::promise_calm(TrueTime until) {
  post([this, until] { next_calm_until_ = until; });
}

void ViewerThread::post(std::function<void()> work) {
  if (!commons_.loop.post(std::move(work)))
    throw std::runtime_error("the swarm is too far behind to apply an event");
}

// After the packets that came before them have been read.
void ViewerThread::apply_faults() {
  calm_until_ = next_calm_until_;
  for (const Fault& fault : std::exchange(faults_, {})) {
    if (fault.target.role == Party::Role::kGroup) {
      groups_.at(fault.target.index).apply(fault);
    } else {
      by_index_.at(fault.target.index)->disrupt(fault);
    }
  }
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
  if (commons_.is_modelled()) commons_.ports->flush();
  return is_busy;
}

}  // namespace holdfast::inline lab
