#pragma once

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <deque>
#include <functional>
#include <memory>

#include "core/base/time.h"

namespace holdfast::inline transport {

// Lets small steps of work take turns, each once the time that those before it were charged has passed.
class Pacer {
 public:
  // When the time that has been charged is up. Pacers on several threads may share one.
  using Account = std::shared_ptr<std::atomic<Instant>>;
  static Account make_account() { return std::make_shared<std::atomic<Instant>>(kLongAgo); }

  // `burst` is how much unused time may be spent at once. Steps that charge themselves may run
  // `steps_at_once`, before the thread's other work has its turn.
  Pacer(boost::asio::io_context& io, Duration burst, Account account = make_account(), int steps_at_once = 1)
      : timer_(io), burst_(burst), free_at_(std::move(account)), steps_at_once_(steps_at_once) {}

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
  Account free_at_;
  int steps_at_once_;
  std::deque<std::function<void()>> steps_;
  bool is_waiting_ = false;
  bool is_open_ = false;
};

}  // namespace holdfast::inline transport
