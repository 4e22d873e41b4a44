#include "transport/http/pacer.h"

#include <algorithm>
#include <boost/asio/post.hpp>
#include <utility>

#include "transport/net/clock.h"

namespace holdfast::inline transport {
namespace {

// Unused time that may be spent at once.
constexpr Duration kBurst = 6ms;
// Some work takes no turn, such as the ending of connections. Its charges must not shut everyone out for
// long.
constexpr Duration kLongestWait = 250ms;

}  // namespace

void Pacer::in_turn(Lane lane, std::function<void()> step) {
  lanes_.at(static_cast<std::size_t>(lane)).push_back(std::move(step));
  if (!std::exchange(is_waiting_, true)) wait();
}

void Pacer::charge(Duration time) {
  arrivals_lead_ += latest_ == Lane::kArrivals ? time : -time;
  put_off(time);
}

void Pacer::put_off(Duration time) {
  const Instant now = monotonic_now();
  free_at_ = std::min(std::max(free_at_, now - kBurst) + time, now + kLongestWait);
}

void Pacer::open() {
  is_open_ = true;
  timer_.cancel();
}

void Pacer::wait() {
  const Duration left = free_at_ - monotonic_now();
  if (is_open_ || left <= Duration{})
    return boost::asio::post(timer_.get_executor(), [this] { take_turn(); });
  // Until a whole burst is due, since waking costs more than most steps do.
  timer_.expires_after(left + kBurst);
  timer_.async_wait([this](boost::system::error_code /*cancelled*/) { take_turn(); });
}

void Pacer::take_turn() {
  if (!is_open_ && free_at_ > monotonic_now()) return wait();
  auto& [arrivals, requests] = lanes_;
  if (arrivals.empty() || requests.empty()) arrivals_lead_ = {};
  const bool is_arrival = requests.empty() || (!arrivals.empty() && arrivals_lead_ < Duration{});
  latest_ = is_arrival ? Lane::kArrivals : Lane::kRequests;
  auto& lane = is_arrival ? arrivals : requests;
  const std::function<void()> step = std::move(lane.front());
  lane.pop_front();
  step();
  is_waiting_ = !arrivals.empty() || !requests.empty();
  if (is_waiting_) wait();
}

}  // namespace holdfast::inline transport
