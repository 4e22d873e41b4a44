#include "transport/http/pacer.h"

#include <algorithm>
#include <boost/asio/post.hpp>
#include <utility>

#include "transport/net/clock.h"

namespace holdfast::inline transport {
namespace {

// Waking costs more than most steps do.
constexpr Duration kLeastSleep = 4ms;
// Some work takes no turn, such as the ending of connections. Its charges must not shut everyone out for
// long.
constexpr Duration kLongestWait = 250ms;

}  // namespace

void Pacer::in_turn(std::function<void()> step) {
  steps_.push_back(std::move(step));
  if (!std::exchange(is_waiting_, true)) wait();
}

void Pacer::charge(Duration time) {
  const Instant now = monotonic_now();
  const auto after = [&](Instant free_at) {
    return std::min(std::max(free_at, now - burst_) + time, now + kLongestWait);
  };
  for (Instant seen = *free_at_; !free_at_->compare_exchange_weak(seen, after(seen));) continue;
}

void Pacer::open() {
  is_open_ = true;
  timer_.cancel();
}

void Pacer::wait() {
  const Duration left = free_at_->load() - monotonic_now();
  if (is_open_ || left <= Duration{})
    return boost::asio::post(timer_.get_executor(), [this] { take_turn(); });
  timer_.expires_after(std::max(left, kLeastSleep));
  timer_.async_wait([this](boost::system::error_code /*cancelled*/) { take_turn(); });
}

void Pacer::take_turn() {
  for (int taken = 0; taken < steps_at_once_ && !steps_.empty(); ++taken) {
    if (!is_open_ && free_at_->load() > monotonic_now()) break;
    const std::function<void()> step = std::move(steps_.front());
    steps_.pop_front();
    step();
  }
  is_waiting_ = !steps_.empty();
  if (is_waiting_) wait();
}

}  // namespace holdfast::inline transport
