#include "transport/http/thread_share.h"

#include <utility>

#include "transport/net/clock.h"

namespace holdfast::inline transport {
namespace {

constexpr int kArrivalsPercent = 40;
constexpr int kRequestsPercent = 25;
constexpr int kWaitersPercent = 25;

}  // namespace

void ThreadShare::run() {
  for (Duration before = thread_cpu_time(); io_.run_one() > 0;) {
    const Duration after = thread_cpu_time();
    const Duration used = after - std::exchange(before, after);
    const bool is_for_seat = std::exchange(is_for_websocket_, false);
    if (is_for_seat || charged_ == Lane::kWaiters) {
      if (is_for_seat) {
        websocket_time_ = websocket_time_.load() + used;
      } else {
        waiters_.charge(used * 100 / kWaitersPercent);
      }
      // Not all of it, so that a relay that is full can still send students elsewhere.
      arrivals_.charge(used * 9 / 10);
      requests_.charge(used * 9 / 10);
    } else if (charged_ == Lane::kArrivals) {
      arrivals_.charge(used * 100 / kArrivalsPercent);
    } else {
      requests_.charge(used * 100 / kRequestsPercent);
    }
  }
}

void ThreadShare::in_turn(Lane lane, std::function<void()> step) {
  Pacer& http = lane == Lane::kArrivals ? arrivals_ : requests_;
  (lane == Lane::kWaiters ? waiters_ : http).in_turn([this, lane, step = std::move(step)] {
    charged_ = lane;
    step();
  });
}

void ThreadShare::in_download_turn(std::size_t bytes, std::function<void()> step) {
  link_.in_turn([this, bytes, step = std::move(step)] {
    link_.charge(from_seconds(static_cast<double>(bytes) * 8 / (download_mbps_ * 1e6)));
    step();
  });
}

void ThreadShare::open() {
  arrivals_.open();
  requests_.open();
  waiters_.open();
  link_.open();
}

}  // namespace holdfast::inline transport
