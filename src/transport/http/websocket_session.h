#pragma once

#include "transport/http/session.h"
#include "transport/http/thread_share.h"

namespace holdfast::inline transport {

// One WebSocket, from the answer to its request until its end.
class WebSocketSession : public HttpSession {
 public:
  // `on_end` is called once, and never from within a method of the session.
  static std::shared_ptr<WebSocketSession> start(Upgrade upgrade, ThreadShare& share, HttpCommons& commons,
                                                 std::function<void()> on_end);

  // Lapses at the second tick from now.
  virtual void note_streaming() = 0;
  // Drops the message if the peer is behind.
  virtual void send(ByteView message, bool is_urgent) = 0;
  // Delivers what is queued first.
  virtual void close() = 0;
};

}  // namespace holdfast::inline transport
