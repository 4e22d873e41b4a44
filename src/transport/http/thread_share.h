#pragma once

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <cstdint>
#include <functional>

#include "transport/http/pacer.h"

namespace holdfast::inline transport {

// Divides an HTTP server's thread and link between its WebSockets and everything else, which anyone can ask
// for with no ticket. WebSockets never wait. Of the time that they leave, new connections with their
// handshakes take turns within two fifths, and requests within a quarter.
class ThreadShare {
 public:
  enum class Lane : std::uint8_t { kArrivals, kRequests };

  explicit ThreadShare(boost::asio::io_context& io) : io_(io), arrivals_(io), requests_(io), link_(io) {}

  // Runs the context until it has no more work, and times each of its handlers.
  void run();
  // The handler that is running works for a WebSocket.
  void note_websocket_work() { is_for_websocket_ = true; }

  void in_turn(Lane lane, std::function<void()> step);
  // For a step that goes on to send `bytes` of a file.
  void in_download_turn(std::size_t bytes, std::function<void()> step);
  // From now on nothing waits.
  void open();

  // Any thread may call these two.
  void limit_downloads(double mbps) { download_mbps_ = mbps; }
  [[nodiscard]] Duration websocket_time() const { return websocket_time_; }

 private:
  boost::asio::io_context& io_;
  Pacer arrivals_;
  Pacer requests_;
  Pacer link_;
  Lane charged_ = Lane::kArrivals;  // that of the latest turn
  bool is_for_websocket_ = false;
  std::atomic<double> download_mbps_ = 1000;
  std::atomic<Duration> websocket_time_{};
};

}  // namespace holdfast::inline transport
