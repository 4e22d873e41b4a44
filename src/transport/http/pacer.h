#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <deque>
#include <functional>

#include "core/base/time.h"

namespace holdfast::inline transport {

// Lets small steps of work take turns, each once the time that those before it were charged has passed.
class Pacer {
 public:
  // `burst` is how much unused time may be spent at once.
  explicit Pacer(boost::asio::io_context& io, Duration burst = 20ms) : timer_(io), burst_(burst) {}

  // `step` runs later, and never within this call.
  void in_turn(std::function<void()> step);
  void charge(Duration time);
  // From now on no step waits.
  void open();

 private:
  void wait();
  void take_turn();

  boost::asio::steady_timer timer_;
  Duration burst_;
  std::deque<std::function<void()>> steps_;
  Instant free_at_ = kLongAgo;
  bool is_waiting_ = false;
  bool is_open_ = false;
};

}  // namespace holdfast::inline transport
