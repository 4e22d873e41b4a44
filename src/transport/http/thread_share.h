#pragma once

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <cstdint>
#include <functional>

#include "transport/http/pacer.h"

namespace holdfast::inline transport {

// Divides a thread of WebSockets between those that it streams to, which never wait, and those that take no
// seat. Each lane of these takes turns within a quarter of the thread.
class ThreadShare {
 public:
  // Waiters behave, and the rest cause work that no message explains, or are closing.
  enum class Lane : std::uint8_t { kWaiters, kRest };

  explicit ThreadShare(boost::asio::io_context& io) : io_(io), waiters_(io, kWaitersBurst), rest_(io, 20ms) {}

  // Runs the context until it has no more work, and times each of its handlers.
  void run();
  // The handler that is running works for a WebSocket that is streamed to.
  void note_websocket_work() { is_for_websocket_ = true; }
  // Or for this lane, though it took no turn.
  void note_work(Lane lane) { charged_ = lane; }

  void in_turn(Lane lane, std::function<void()> step);
  // From now on nothing waits.
  void open();

  // Any thread may call it.
  [[nodiscard]] Duration websocket_time() const { return websocket_time_; }

 private:
  // When a relay or an encoder fails, a whole class asks its spares at once.
  static constexpr Duration kWaitersBurst = 1s;

  Pacer& pacer(Lane lane) { return lane == Lane::kWaiters ? waiters_ : rest_; }

  boost::asio::io_context& io_;
  Pacer waiters_;
  Pacer rest_;
  Lane charged_ = Lane::kRest;  // that of the latest turn
  bool is_for_websocket_ = false;
  std::atomic<Duration> websocket_time_{};
};

}  // namespace holdfast::inline transport
