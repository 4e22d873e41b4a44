#pragma once

#include <array>
#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <cstdint>
#include <deque>
#include <functional>

#include "core/base/time.h"

namespace holdfast::inline transport {

// Lets small steps of work take turns, each once the time that those before it were charged has passed.
class Pacer {
 public:
  // While both have steps waiting, each gets half of the time.
  enum class Lane : std::uint8_t { kArrivals, kRequests };

  explicit Pacer(boost::asio::io_context& io) : timer_(io) {}

  // `step` runs later, and never within this call.
  void in_turn(Lane lane, std::function<void()> step);
  // To the lane of the latest step.
  void charge(Duration time);
  // Puts the next step off, at no lane's cost.
  void put_off(Duration time);
  // From now on no step waits.
  void open();

 private:
  void wait();
  void take_turn();

  boost::asio::steady_timer timer_;
  std::array<std::deque<std::function<void()>>, 2> lanes_;
  Lane latest_ = Lane::kArrivals;
  Duration arrivals_lead_{};  // how much more they have been charged than requests
  Instant free_at_ = kLongAgo;
  bool is_waiting_ = false;
  bool is_open_ = false;
};

}  // namespace holdfast::inline transport
