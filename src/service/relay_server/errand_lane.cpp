#include "service/relay_server/errand_lane.h"

#include "transport/net/thread_start.h"
#include "transport/net/wait.h"

namespace holdfast::inline service {
namespace {

constexpr Duration kRepeatPeriod = 200ms;
// So that a rush comes to control in batches.
constexpr Duration kCallSpacing = 10ms;

}  // namespace

bool ErrandLane::take(Errand& errand) {
  const std::scoped_lock lock(mutex_);
  const auto hire = [this] { callers_.emplace_back([this](const std::stop_token& stop) { call(stop); }); };
  while (!is_closed_ && callers_.size() < most_callers_ && try_to_start(hire)) continue;
  if (is_closed_ || callers_.empty()) return false;
  waiting_.push_back(std::move(errand));
  has_work_.notify_one();
  return true;
}

void ErrandLane::close() {
  const std::scoped_lock lock(mutex_);
  is_closed_ = true;
  for (std::jthread& caller : callers_) caller.request_stop();
}

Errands ErrandLane::next(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (has_work_.wait(lock, stop, [this] { return !waiting_.empty(); }) && !stop.stop_requested()) {
    const Instant due = called_at_ + kCallSpacing;
    if (waiting_.size() >= most_at_once_ || monotonic_now() >= due) break;
    has_work_.wait_for(lock, stop, due - monotonic_now(), [] { return false; });
  }
  called_at_ = monotonic_now();
  Errands errands;
  for (; !waiting_.empty() && errands.size() < most_at_once_; waiting_.pop_front())
    errands.push_back(std::move(waiting_.front()));
  return errands;
}

void ErrandLane::call(const std::stop_token& stop) {
  AnyControl control(settings_);
  for (Errands errands = next(stop); !stop.stop_requested(); errands = next(stop)) {
    const Instant asked_at = monotonic_now();
    Errands left = carry_(control, std::move(errands));
    if (left.empty()) continue;
    // Control is slow, or is restarting.
    sleep_until(stop, asked_at + kRepeatPeriod);
    const std::scoped_lock lock(mutex_);
    waiting_.insert(waiting_.begin(), std::move_iterator(left.begin()), std::move_iterator(left.end()));
  }
}

}  // namespace holdfast::inline service
