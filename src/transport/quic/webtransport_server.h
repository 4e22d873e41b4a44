#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string_view>

#include "core/base/address.h"
#include "core/base/bytes.h"
#include "core/base/ids.h"
#include "core/base/time.h"
#include "transport/net/certificate.h"

namespace holdfast::inline transport {

inline constexpr int kStatusOk = 200;
// From authorise(): the status will be given to answer().
inline constexpr int kStatusLater = 0;

// Hears of a server's sessions. Each method may call send() and close(), for any connection.
class SessionListener {
 public:
  virtual ~SessionListener() = default;

  // The HTTP status for a CONNECT to `path`, which includes the query. kStatusOk is followed at once by
  // on_opened(); after any other the connection is never heard of again. Only a browser sends an
  // `origin`.
  virtual int authorise(ConnectionId connection, const Address& from, std::string_view path,
                        std::string_view origin) = 0;
  virtual void on_opened(Instant now, ConnectionId connection) = 0;
  virtual void on_message(Instant now, ConnectionId connection, ByteView message) = 0;
  // Not called after close().
  virtual void on_closed(Instant now, ConnectionId connection) = 0;
};

class PacketSink {
 public:
  virtual ~PacketSink() = default;
  // One UDP payload of at most 1,232 bytes, valid during the call. It may not call back.
  virtual void send_packet(const Address& to, ByteView packet) = 0;
};

struct WebTransportLimits {
  // Connections with no session yet. Past this the oldest is dropped.
  std::uint32_t max_pending = 1000;
  std::uint32_t max_sessions = 20000;
  // Handshakes past this rate wait in a short queue.
  std::uint32_t handshakes_per_second = 1000;
  // The CPU time that the thread has used. By it, handshakes are also held to a third of the thread, whatever
  // the certificate's key costs. On virtual time they take none.
  std::function<Duration()> cpu_time = [] { return Duration{}; };
  // A session's key is replaced after this many, well before AES-GCM's limit.
  std::uint32_t packets_per_key = 1 << 22;
};

struct WebTransportCounters {
  std::uint32_t pending = 0;
  std::uint32_t sessions = 0;
  std::uint64_t handshakes = 0;
  std::uint64_t retries = 0;
  std::uint64_t shed_handshakes = 0;  // past a cap or the rate
  std::uint64_t failed_connections = 0;
  std::uint64_t unsent_messages = 0;  // over the limit
};

// WebTransport datagram sessions, one a connection, with no I/O. Give it any number of packets and messages,
// then call poll(). It belongs to one thread. Connection ids count up from 1. A QUIC connection id keeps the
// first byte that its client chose, so packets can be steered by that.
class WebTransportServer {
 public:
  WebTransportServer(const WebTransportLimits& limits, const Certificate& certificate, PacketSink& sink,
                     SessionListener& listener);
  ~WebTransportServer();

  void on_packet(Instant now, const Address& from, ByteView packet);
  // One message of at most kMaxMessageBytes, `head` followed by `body`. It goes to the sink at once and
  // unpaced: the caller controls the rate. An unknown connection is ignored.
  void send(Instant now, ConnectionId connection, ByteView head, ByteView body = {});
  // Follows kStatusLater. False if the connection has ended meanwhile.
  bool answer(Instant now, ConnectionId connection, int status);
  // Messages just sent still go out.
  void close(Instant now, ConnectionId connection);
  // As close(), for every connection.
  void close_all(Instant now);
  // Does all that is due, and returns when to call it again if no input comes first.
  Instant poll(Instant now);

  // For later handshakes. Nobody is dropped.
  void set_certificate(const Certificate& certificate);

  [[nodiscard]] WebTransportCounters counters() const;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace holdfast::inline transport
