#pragma once

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <cstdint>
#include <functional>

#include "transport/http/pacer.h"

namespace holdfast::inline transport {

// Divides an HTTP server's thread and link between the WebSockets that it streams to and everything else,
// which takes no seat. Those never wait. Other WebSockets take turns within a quarter of the thread. Of the
// time that both leave, new connections with their handshakes get two fifths, and requests a quarter.
class ThreadShare {
 public:
  enum class Lane : std::uint8_t { kArrivals, kRequests, kWaiters };

  explicit ThreadShare(boost::asio::io_context& io)
      : io_(io), arrivals_(io), requests_(io), waiters_(io, kWaitersBurst), link_(io) {}

  // Runs the context until it has no more work, and times each of its handlers.
  void run();
  // The handler that is running works for a WebSocket that is streamed to.
  void note_websocket_work() { is_for_websocket_ = true; }
  // Or for this lane, though it took no turn.
  void note_work(Lane lane) { charged_ = lane; }

  void in_turn(Lane lane, std::function<void()> step);
  // For a step that goes on to send `bytes` of a file.
  void in_download_turn(std::size_t bytes, std::function<void()> step);
  // From now on nothing waits.
  void open();

  // Any thread may call these two.
  void limit_downloads(double mbps) { download_mbps_ = mbps; }
  [[nodiscard]] Duration websocket_time() const { return websocket_time_; }

 private:
  // When a relay or an encoder fails, a whole class asks its spares at once.
  static constexpr Duration kWaitersBurst = 1s;

  boost::asio::io_context& io_;
  Pacer arrivals_;
  Pacer requests_;
  Pacer waiters_;
  Pacer link_;
  Lane charged_ = Lane::kArrivals;  // that of the latest turn
  bool is_for_websocket_ = false;
  std::atomic<double> download_mbps_ = 1000;
  std::atomic<Duration> websocket_time_{};
};

}  // namespace holdfast::inline transport
