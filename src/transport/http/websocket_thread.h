#pragma once

#include <vector>

#include "transport/http/session_thread.h"
#include "transport/http/thread_share.h"
#include "transport/http/websocket_session.h"

namespace holdfast::inline transport {

// One of the threads among which a server's WebSockets are dealt.
class WebSocketThread {
 public:
  struct Item {
    ConnectionId connection{};
    std::size_t size = 0;
    bool is_urgent = false;
    bool is_answer = false;
    bool closes = false;
  };

  explicit WebSocketThread(HttpCommons& commons);

  // On a door's thread.
  void take_over(Upgrade upgrade);
  // These two on that sender's thread.
  void queue(std::size_t sender, Item item, ByteView head = {}, ByteView body = {});
  void flush(std::size_t sender);
  // Ends its connections, and waits for that.
  void stop();

  [[nodiscard]] Duration cpu_time() const;
  [[nodiscard]] Duration streaming_time() const { return share_.websocket_time(); }

 private:
  struct Batch {
    std::vector<Item> items;
    Bytes bytes;
  };

  void deliver(const Batch& batch);

  HttpCommons& commons_;
  std::vector<Batch> batches_;  // by sender
  std::atomic<std::size_t> handed_over_bytes_ = 0;
  SessionThread<WebSocketSession> thread_;
  ThreadShare share_{thread_.io()};
  clockid_t cpu_clock_{};
};

}  // namespace holdfast::inline transport
