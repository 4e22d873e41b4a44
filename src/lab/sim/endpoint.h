#pragma once

#include <memory>

#include "lab/sim/packet.h"

namespace holdfast::inline lab::sim {

// What an endpoint needs from the node that holds it. The on_ methods may call its send() and close().
class EndpointHost {
 public:
  virtual ~EndpointHost() = default;

  // The host fills in who it is from and for.
  virtual void transmit(Packet&& packet) = 0;
  // Uses the link as a packet would, where nothing depends on its arrival.
  virtual void occupy_link(std::size_t payload_bytes) = 0;
  virtual BodyCache& bodies() = 0;
  virtual void on_opened() = 0;
  virtual void on_message(ByteView message) = 0;
  // Called once, and not after close().
  virtual void on_closed() = 0;
};

// One end of a connection between a viewer and a relay.
class Endpoint {
 public:
  virtual ~Endpoint() = default;

  virtual void on_packet(TrueTime now, const Packet& packet) = 0;
  virtual void on_timer(TrueTime now) = 0;
  virtual void send(TrueTime now, ByteView head, ByteView body) = 0;
  virtual void close(TrueTime now) = 0;

  // When to call on_timer(). Any call may change it. A viewer's end starts its handshake at the first.
  [[nodiscard]] TrueTime due() const { return due_; }
  // It has nothing more to do, and may be destroyed.
  [[nodiscard]] bool finished() const { return finished_; }

 protected:
  void set_due(TrueTime due) { due_ = due; }
  void finish() {
    finished_ = true;
    due_ = {};
  }

 private:
  TrueTime due_{};
  bool finished_ = false;
};

enum class Side : std::uint8_t { kViewer, kRelay };

// WebTransport's costs and timers, without its cryptography.
std::unique_ptr<Endpoint> make_quic_model(Side side, TrueTime now, EndpointHost& host);
// The production WebTransport on ngtcp2.
std::unique_ptr<Endpoint> make_real_quic(Side side, TrueTime now, EndpointHost& host);
// A WebSocket on TLS on the model of TCP.
std::unique_ptr<Endpoint> make_websocket(Side side, TrueTime now, EndpointHost& host,
                                         std::size_t window_bytes);

}  // namespace holdfast::inline lab::sim
