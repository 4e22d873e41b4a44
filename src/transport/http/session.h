#pragma once

#include <atomic>
#include <boost/beast/http/message.hpp>
#include <boost/beast/http/string_body.hpp>
#include <functional>
#include <memory>
#include <mutex>

#include "transport/http/downloads.h"
#include "transport/http/server.h"
#include "transport/http/tls_socket.h"

namespace holdfast::inline transport {

class HttpLink;

// How long a peer has for its request, and for closing. Neither runs while an answer is on its way.
inline constexpr int kRequestSeconds = 10;
inline constexpr int kClosingSeconds = 2;

// A connection whose request for a WebSocket has been granted, on its way to its thread.
struct Upgrade {
  ConnectionId id;
  TlsSocket socket;
  boost::beast::http::request<boost::beast::http::string_body> request;
};

// What the threads of one server share.
struct HttpCommons {
  HttpServerConfig config;
  std::function<void(Upgrade)> hand_over;
  std::mutex owners_turn;  // held for each call to the server's owner, but for a WebSocket's messages
  DownloadLimit downloads;
  std::atomic<std::size_t> requesters = 0;  // connections that are not WebSockets
  std::atomic<std::size_t> websockets = 0;
};

// One accepted connection.
class HttpSession {
 public:
  virtual ~HttpSession() = default;

  virtual void abort() = 0;
  // Once a second: enforces timeouts.
  virtual void tick() = 0;
};

// Such a connection until it ends, or is handed over as a WebSocket.
class RequestSession : public HttpSession {
 public:
  // `on_end` is called once, and never from within a method of the session.
  static std::shared_ptr<RequestSession> start(ConnectionId id, std::shared_ptr<HttpLink> link,
                                               HttpCommons& commons, std::function<void()> on_end);

  // For how many seconds its client has taken nothing of an answer. Nothing if no answer is on its way.
  virtual std::optional<int> stalled_seconds() = 0;
  [[nodiscard]] virtual Address host() const = 0;
};

}  // namespace holdfast::inline transport
