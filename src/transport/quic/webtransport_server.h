#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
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

// The servers of other threads on the same port, by their numbers. Neither method may call back.
class SiblingServers {
 public:
  virtual ~SiblingServers() = default;
  // For its on_passed_packet().
  virtual void pass_on(std::uint32_t sibling, const Address& from, ByteView packet) = 0;
  // For its forget_moved().
  virtual void stop_passing_on(std::uint32_t sibling, std::uint64_t route) = 0;
};

// A connection on its way to a sibling, with its request unanswered.
struct MovedSession {
  struct Inside;

  Address peer;
  std::shared_ptr<Inside> inside;
};

// A ConnectionId has its server's number in six bits, from this one up.
inline constexpr int kSiblingShift = 56;

struct WebTransportLimits {
  // Connections with no session yet. Past this the oldest is dropped.
  std::uint32_t max_pending = 1000;
  std::uint32_t max_sessions = 20000;
  // Handshakes past this rate wait in a short queue.
  std::uint32_t handshakes_per_second = 4000;
  // The CPU time that the thread has used. By it, handshakes take turns with its other work, whatever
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
// then call poll(). It belongs to one thread. Connection ids count up from 1. Among siblings, a QUIC
// connection id begins with the number of the server that drew it, so packets can be steered by that.
class WebTransportServer {
 public:
  WebTransportServer(const WebTransportLimits& limits, const Certificate& certificate, PacketSink& sink,
                     SessionListener& listener);
  ~WebTransportServer();

  void on_packet(Instant now, const Address& from, ByteView packet);
  // Starts to load what on_packet() will need.
  void prefetch_for(ByteView packet) const;
  // One message of at most kMaxMessageBytes, `head` followed by `body`. It goes to the sink at once and
  // unpaced: the caller controls the rate. An unknown connection is ignored.
  // A small one with a `kin` waits to share a packet with those of other kins, until a message for another
  // connection, send_packed() or poll().
  void send(Instant now, ConnectionId connection, ByteView head, ByteView body = {},
            std::optional<std::uint64_t> kin = {});
  void send_packed(Instant now);
  // Follows kStatusLater. False if the connection has ended meanwhile.
  bool answer(Instant now, ConnectionId connection, int status);
  // Messages just sent still go out.
  void close(Instant now, ConnectionId connection);
  // As close(), for every connection.
  void close_all(Instant now);
  // Does all that is due, and returns when to call it again if no input comes first.
  Instant poll(Instant now);
  [[nodiscard]] bool has_waiting_hellos() const;

  void set_siblings(std::uint32_t own_number, SiblingServers& siblings);
  // In place of answer(). Nothing if the connection has ended meanwhile.
  std::optional<MovedSession> move_out(ConnectionId connection, std::uint32_t sibling);
  // Returns its new id, for answer().
  ConnectionId move_in(const MovedSession& moved);
  void on_passed_packet(Instant now, const Address& from, ByteView packet);
  void forget_moved(std::uint64_t route);

  // For later handshakes. Nobody is dropped.
  void set_certificate(const Certificate& certificate);

  [[nodiscard]] WebTransportCounters counters() const;

 private:
  friend struct MovedSession::Inside;
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace holdfast::inline transport
