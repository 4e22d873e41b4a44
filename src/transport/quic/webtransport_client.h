#pragma once

#include <memory>
#include <string>

#include "core/base/bytes.h"
#include "core/base/time.h"
#include "transport/net/contact.h"

namespace holdfast::inline transport {

struct WebTransportTarget {
  // With no hashes, the certificate must name the host and chain to a trusted CA.
  Contact contact;
  std::string path = "/watch";  // with its query
  std::string ca_file;          // PEM; if empty, the system's CAs are trusted
  // Once messages flow, a quic::ClientSession takes the library's place. It costs far less, but has no
  // congestion window, and does not check the server's packet code.
  bool is_lean = false;
};

// What a client needs from its driver. The on_ methods may call send() and close(), and may not destroy it
// or give any client a packet.
class WebTransportClientHost {
 public:
  virtual ~WebTransportClientHost() = default;

  // One UDP payload for the server, valid during the call. It may not call back.
  virtual void send_packet(ByteView packet) = 0;
  virtual void on_opened(Instant now) = 0;
  virtual void on_message(Instant now, ByteView message) = 0;
  // It failed to open, or ended. Called once, and not after close().
  virtual void on_closed(Instant now) = 0;
};

// One WebTransport datagram session as a browser runs it, with no I/O. It starts its handshake at the first
// poll(). Give it any number of packets and messages, then call poll(). It knows no addresses, so its driver
// may move it to another port at any time, as a NAT does.
class WebTransportClient {
 public:
  WebTransportClient(Instant now, const WebTransportTarget& target, WebTransportClientHost& host);
  ~WebTransportClient();

  // Ignores a packet that is addressed to another client, so several may share a socket.
  void on_packet(Instant now, ByteView packet);
  // One message of at most kMaxMessageBytes, sent at once. It is dropped unless the session is open.
  void send(Instant now, ByteView message);
  // Tells the server at once. The client may then be destroyed.
  void close(Instant now);
  // Does all that is due, and returns when to call it again if no input comes first; kNever once closed.
  Instant poll(Instant now);

  // Starts to load its state. Each depth reads what the one before has loaded.
  void prefetch(int depth) const;

  // After on_closed(): the cause, in a few words.
  [[nodiscard]] const std::string& failure() const;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace holdfast::inline transport
