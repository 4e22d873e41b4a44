#include "core/host/dispatcher.h"

#include <algorithm>
#include <span>

namespace holdfast::inline core {
namespace {

// A seat never moves, and a fuller thread is slower to send a new slide.
constexpr double kWakesNextAt = 0.5;
// Seats leave slack for this much, and dialling again would cost a viewer its picture.
constexpr double kExcessForWatchers = 1.1;
// A connection that moves has its packets passed on for life, which is worth a little unevenness.
constexpr double kAsGood = 0.03;
// Each section takes a copy of its stream, and some 90 letters a second from the first thread. So from this
// many lectures on, a small class stays with one worker, unless that is this much fuller than another.
constexpr std::size_t kManyLectures = 10;
constexpr std::size_t kTabsOfSmallClass = 150;
constexpr double kTooUneven = 0.15;
// A section remembers a viewer no longer.
constexpr Duration kTabMemory = 30s;

}  // namespace

// Each viewer waits at two relays.
double Dispatcher::Worker::prospect() const {
  return (seated + std::max(tabs, seated)) / 2 / capacity;
}

// Enough that some is left when a viewer has dialled again.
bool Dispatcher::Worker::has_room() const {
  return seated < capacity * (1 - kAsGood);
}

SharedBerth Dispatcher::place(LectureId lecture, TabKey tab, WorkerIndex nearest) {
  if (workers_.size() == 1 || tab == TabKey{}) return nullptr;
  const std::scoped_lock lock(mutex_);
  const auto carried = carried_.find(lecture);
  const bool is_carried = carried != carried_.end();
  Tab& known = tabs_[{lecture, tab}];
  known.unused_since = kNever;
  // While it has any connection, a second section could give it a second seat. That connection may outlast
  // the lecture's coming or going, so neither is a reason to forget it.
  if (!known.berth || ((known.berth->is_given_up || !is_carried) && known.berth.use_count() == 1)) {
    known.berth = std::make_shared<Berth>();
    known.berth->worker = is_carried ? choose_for(carried->second, nearest) : 0;
    ++workers_[known.berth->worker].tabs;
  }
  return known.berth;
}

WorkerIndex Dispatcher::choose_for(Class& students, WorkerIndex nearest) {
  if (carried_.size() < kManyLectures) return choose(nearest);
  // Workers that woke one by one would each take a part of every class.
  awake_ = workers();
  const WorkerIndex best = choose(nearest);
  if (++students.tabs > kTabsOfSmallClass) return best;
  const Worker& home = workers_[students.home.value_or(best)];
  if (!students.home || !home.has_room() || home.prospect() > workers_[best].prospect() + kTooUneven)
    students.home = best;
  return *students.home;
}

WorkerIndex Dispatcher::choose(WorkerIndex nearest) {
  const auto awake = std::span(workers_).first(awake_);
  const auto emptiest = std::ranges::min_element(
      awake, {}, [](const Worker& each) { return std::pair(!each.has_room(), each.prospect()); });
  if (emptiest->prospect() >= kWakesNextAt && awake.size() < workers_.size()) return awake_++;
  if (nearest < awake.size() && awake[nearest].has_room() == emptiest->has_room() &&
      awake[nearest].prospect() <= emptiest->prospect() + kAsGood)
    return nearest;
  return static_cast<WorkerIndex>(emptiest - awake.begin());
}

void Dispatcher::set_carried(LectureId lecture, bool is_carried) {
  const std::scoped_lock lock(mutex_);
  if (is_carried) {
    carried_.try_emplace(lecture);
  } else {
    carried_.erase(lecture);
  }
}

void Dispatcher::set_capacity(WorkerIndex worker, std::uint32_t seats) {
  const std::scoped_lock lock(mutex_);
  workers_.at(worker).capacity = std::max(seats, 1U);
}

void Dispatcher::count_seats(WorkerIndex worker, int change) {
  const std::scoped_lock lock(mutex_);
  workers_.at(worker).seated += change;
}

std::size_t Dispatcher::seated(WorkerIndex worker) const {
  const std::scoped_lock lock(mutex_);
  return static_cast<std::size_t>(workers_.at(worker).seated);
}

bool Dispatcher::has_better_worker(WorkerIndex worker, bool for_watcher) const {
  const std::scoped_lock lock(mutex_);
  const Worker& own = workers_.at(worker);
  return own.seated >= own.capacity * (for_watcher ? kExcessForWatchers : 1) &&
         std::ranges::any_of(workers_, &Worker::has_room);
}

void Dispatcher::sweep(Instant now) {
  const std::scoped_lock lock(mutex_);
  for (Worker& worker : workers_) worker.tabs = 0;
  for (auto& [lecture, students] : carried_) students.tabs = 0;
  WorkerIndex last_in_use = 0;
  for (auto each = tabs_.begin(); each != tabs_.end();) {
    Tab& tab = each->second;
    if (tab.berth.use_count() > 1) {
      ++workers_[tab.berth->worker].tabs;
      if (const auto carried = carried_.find(each->first.first); carried != carried_.end())
        ++carried->second.tabs;
    } else {
      tab.unused_since = std::min(tab.unused_since, now);
    }
    const bool is_forgotten = tab.unused_since < now - kTabMemory;
    if (!is_forgotten) last_in_use = std::max(last_in_use, tab.berth->worker);
    each = is_forgotten ? tabs_.erase(each) : std::next(each);
  }
  awake_ = last_in_use + 1;
}

}  // namespace holdfast::inline core
