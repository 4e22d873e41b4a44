#pragma once

#include <functional>
#include <memory>

#include "transport/http/server.h"

namespace holdfast::inline transport {

class HttpLink;

// One accepted connection: HTTP requests, and perhaps then a WebSocket.
class HttpSession {
 public:
  virtual ~HttpSession() = default;

  // `on_end` is called once, and never from within a method of the session.
  static std::shared_ptr<HttpSession> start(ConnectionId id, std::shared_ptr<HttpLink> link,
                                            const HttpServerConfig& config, std::function<void()> on_end);

  [[nodiscard]] virtual bool is_websocket() const = 0;
  // Lapses at the second tick from now.
  virtual void note_streaming() = 0;
  // Drops the message if the peer is behind.
  virtual void send(ByteView message, bool is_urgent) = 0;
  // Delivers what is queued first.
  virtual void close() = 0;
  virtual void abort() = 0;
  // Once a second: enforces timeouts and renews the allowance of messages.
  virtual void tick() = 0;
};

}  // namespace holdfast::inline transport
