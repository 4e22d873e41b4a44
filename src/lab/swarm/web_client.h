#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "core/base/address.h"
#include "core/base/bytes.h"
#include "core/base/time.h"
#include "transport/net/addresses.h"

namespace holdfast::inline lab {

struct WebTarget {
  Address address;
  HostPort place;  // what the certificate must name
  bool tls = false;
  std::string path;  // with its query
};

// Destroying it closes the connection.
class WebSocket {
 public:
  virtual ~WebSocket() = default;

  [[nodiscard]] virtual bool opened() const = 0;
  // It failed or was closed, and every message has been taken.
  [[nodiscard]] virtual bool ended() const = 0;
  // Dropped if the server is far behind.
  virtual void send(Bytes message) = 0;
  // It stops reading while many messages wait here, so the server feels a slow taker.
  virtual std::optional<Bytes> take_message() = 0;
};

// HTTP and WebSocket, plain or over TLS. It belongs to one thread, and works only within poll() or run_for().
class WebClient {
 public:
  // Status 0 is a failure to get any answer, and `body` then gives the cause.
  using Answer = std::function<void(int status, const std::string& body)>;

  // Trusts the CAs in that PEM file, or the system's if it is empty.
  explicit WebClient(const std::string& ca_file);
  ~WebClient();

  void get(const WebTarget& target, Duration timeout, Answer answer);
  // Calls `on_news` whenever the socket opens, ends or gets a message. It must not outlive the client.
  std::unique_ptr<WebSocket> open(const WebTarget& target, std::function<void()> on_news);

  // Does what can be done without waiting, for a few milliseconds at most.
  void poll();
  // Returns earlier if nothing is under way.
  void run_for(Duration span);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace holdfast::inline lab
