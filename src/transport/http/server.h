#pragma once

#include <cstdint>
#include <memory>

#include "core/base/address.h"
#include "core/base/bytes.h"
#include "core/base/ids.h"
#include "core/base/time.h"
#include "transport/http/identity.h"
#include "transport/http/message.h"

namespace holdfast::inline transport {

// Told of WebSocket sessions on the server's threads. Of the handler and these, only on_message() may run
// while another does.
class WebSocketListener {
 public:
  virtual ~WebSocketListener() = default;
  // Status 200 accepts the upgrade; on_closed() then follows sooner or later, even if it never opens.
  virtual HttpResponse on_upgrade(ConnectionId connection, const HttpRequest& request) = 0;
  virtual void on_opened(ConnectionId connection) = 0;
  virtual void on_message(ConnectionId connection, ByteView message) = 0;
  virtual void on_closed(ConnectionId connection) = 0;
};

// Set in the id of every WebSocket connection.
inline constexpr std::uint64_t kWebSocketIdBit = std::uint64_t{1} << 63;

struct HttpServerConfig {
  Address listen;
  HttpHandler handler;
  WebSocketListener* websockets = nullptr;
  HttpsIdentity identity;   // plain HTTP without it
  bool also_plain = false;  // a client that does not begin with TLS is answered without it
  // Fewer if the process may not open so many files. At the cap, the oldest idle one makes room.
  std::size_t max_connections = 256;
  std::size_t senders = 1;  // threads that send on WebSockets
  std::size_t doors = 1;    // threads for handshakes, requests and files
  // Its work is large files. It sends them in larger steps, for which a client that does not read costs more
  // memory, and it is strained while they must wait.
  bool is_for_downloads = false;
  // Whether a request with these headers may have a body of up to 8 MiB, and not only of 16 KiB. Optional.
  std::function<bool(const HttpRequest&)> may_send_much;
  int messages_per_second = 1000;  // that are read from one WebSocket
  int stalled_seconds = 60;        // a client that takes no byte of its answer for so long is dropped
};

// How many connections a server with WebSockets has files for.
std::size_t files_for_connections();
// The rest are kept for requests, so that a newcomer always gets the page.
constexpr std::size_t most_websockets(std::size_t max_connections) {
  return max_connections - max_connections / 16;
}

// HTTP/1.1 on threads of its own, and WebSockets on one more for each sender. No method waits for those,
// except the destructor.
class HttpServer {
 public:
  // Listens at once. Throws std::system_error if it cannot.
  explicit HttpServer(HttpServerConfig config);
  ~HttpServer();

  [[nodiscard]] std::uint16_t port() const;
  // Whether the kernel granted it. Without it, TCP takes all loss for congestion.
  [[nodiscard]] bool has_bbr() const;
  // What each of the WebSockets' threads has used so far on average, in all and for those that it streams to.
  [[nodiscard]] Duration cpu_time() const;
  [[nodiscard]] Duration websocket_cpu_time() const;
  // For new connections.
  void set_identity(HttpsIdentity identity);
  // What the files of all responses together may take.
  void limit_downloads(double mbps);

  // Queues one binary message, `head` then `body`, until flush(). A connection that is behind drops it.
  // An urgent one overtakes those that wait here.
  // For a second or two after, the connection counts as streamed to, and waits for no turn.
  // Each thread that calls these four has its own `sender`, from 0.
  void send(ConnectionId connection, ByteView head, ByteView body, bool is_urgent = false,
            std::size_t sender = 0);
  // As send(), for a message that is no part of a stream.
  void answer(ConnectionId connection, ByteView head, ByteView body, std::size_t sender = 0);
  void close(ConnectionId connection, std::size_t sender = 0);
  void flush(std::size_t sender = 0);

 private:
  class Core;
  std::unique_ptr<Core> core_;
};

}  // namespace holdfast::inline transport
