#pragma once

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <functional>

#include "transport/http/pacer.h"

namespace holdfast::inline transport {

// Divides an HTTP server's thread and link between its WebSockets and everything else, which anyone can ask
// for with no ticket. WebSockets never wait. The rest takes turns, and gets a third of the time that they
// leave.
class ThreadShare {
 public:
  explicit ThreadShare(boost::asio::io_context& io) : io_(io), time_(io), link_(io) {}

  // Runs the context until it has no more work, and times each of its handlers.
  void run();
  // The handler that is running works for a WebSocket.
  void note_websocket_work() { is_for_websocket_ = true; }

  void in_turn(Pacer::Lane lane, std::function<void()> step) { time_.in_turn(lane, std::move(step)); }
  // For a step that goes on to send `bytes` of a file.
  void in_download_turn(std::size_t bytes, std::function<void()> step);
  // From now on nothing waits.
  void open();

  // Any thread may call these two.
  void limit_downloads(double mbps) { download_mbps_ = mbps; }
  [[nodiscard]] Duration websocket_time() const { return websocket_time_; }

 private:
  boost::asio::io_context& io_;
  Pacer time_;
  Pacer link_;
  bool is_for_websocket_ = false;
  std::atomic<double> download_mbps_ = 1000;
  std::atomic<Duration> websocket_time_{};
};

}  // namespace holdfast::inline transport
