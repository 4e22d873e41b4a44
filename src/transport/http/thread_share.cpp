#include "transport/http/thread_share.h"

#include <utility>

#include "transport/net/clock.h"

namespace holdfast::inline transport {

void ThreadShare::run() {
  constexpr int kLanePercent = 25;
  for (Duration before = thread_cpu_time(); io_.run_one() > 0;) {
    const Duration after = thread_cpu_time();
    const Duration used = after - std::exchange(before, after);
    if (std::exchange(is_for_websocket_, false)) {
      websocket_time_ = websocket_time_.load() + used;
    } else {
      pacer(charged_).charge(used * 100 / kLanePercent);
    }
  }
}

void ThreadShare::in_turn(Lane lane, std::function<void()> step) {
  pacer(lane).in_turn([this, lane, step = std::move(step)] {
    charged_ = lane;
    step();
  });
}

void ThreadShare::open() {
  waiters_.open();
  rest_.open();
}

}  // namespace holdfast::inline transport
