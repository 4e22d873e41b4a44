#pragma once

#include <deque>
#include <map>
#include <optional>

#include "core/base/bytes.h"
#include "lab/world/viewer_link.h"

namespace holdfast::inline lab {

// IPv6, TCP with timestamps, a TLS record and a WebSocket frame.
inline constexpr std::size_t kTcpHeaderBytes = 72;
inline constexpr std::size_t kTcpFramingBytes = 26;

// One message in a segment, or an acknowledgement alone.
struct TcpSegment {
  std::uint32_t number = 0;    // from 1; zero if it carries no message
  std::uint32_t complete = 0;  // all up to this one have arrived
  std::uint32_t newest = 0;    // a selective acknowledgement: this one has arrived,
  std::uint64_t before = 0;    // and so has newest - 1 - i, for each bit i
  Bytes message;

  [[nodiscard]] PacketShape shape() const {
    return {kTcpHeaderBytes + (number == 0 ? 0 : kTcpFramingBytes + message.size()), true};
  }
};

// One end of a TCP connection that carries messages: in order, with slow start, selective acknowledgements,
// fast retransmit, a tail probe, and a timeout of at least 200 ms that backs off. Like BBR, it keeps up to
// `window_bytes` in flight whatever the random loss.
class TcpEnd {
 public:
  explicit TcpEnd(std::size_t window_bytes);
  // Twice the bandwidth-delay product of a viewer's link.
  static std::size_t window_for(double mbps, Duration rtt);

  // False if the send buffer is full, and the message is dropped.
  bool send(Bytes message);
  void on_segment(TrueTime now, TcpSegment segment);
  // Call until it gives nothing, after each input and at deadline().
  std::optional<TcpSegment> take_segment(TrueTime now);
  std::optional<Bytes> take_message();
  [[nodiscard]] TrueTime deadline() const;
  [[nodiscard]] bool all_acknowledged() const { return flight_.empty() && unsent_.empty(); }
  [[nodiscard]] std::size_t unsent_bytes() const { return unsent_bytes_; }

 private:
  struct Sent {
    Bytes message;
    TrueTime at{};
    std::uint64_t order = 0;  // of its last transmission, among all
    bool repeated = false;
    bool lost = false;
    bool arrived = false;
  };

  void on_acknowledgement(TrueTime now, const TcpSegment& segment);
  void on_arrived(TrueTime now, std::uint32_t number, bool just_now);
  void on_timer(TrueTime now);
  void mark_lost(Sent& sent);
  TcpSegment transmit(TrueTime now, std::size_t position);
  TcpSegment acknowledgement();
  [[nodiscard]] Duration timeout() const;

  std::size_t max_window_;
  std::size_t window_;
  std::deque<Bytes> unsent_;
  std::size_t unsent_bytes_ = 0;
  std::deque<Sent> flight_;
  std::uint32_t first_in_flight_ = 1;
  std::size_t flight_bytes_ = 0;
  std::size_t lost_count_ = 0;
  std::uint64_t transmissions_ = 0;
  std::uint64_t newest_arrived_order_ = 0;
  std::optional<Duration> round_trip_;
  Duration variation_{};
  TrueTime timer_started_{};
  bool probed_ = false;
  int timeouts_ = 0;

  std::map<std::uint32_t, Bytes> early_;
  std::deque<Bytes> received_;
  std::uint32_t complete_ = 0;
  std::uint32_t newest_ = 0;
  bool owes_acknowledgement_ = false;
};

// Both ends and the path between them, for a driver that holds a real connection's messages back until
// TCP over the viewer's link would have delivered them.
class TcpOverLink {
 public:
  // `link`, and `shared` if there is one, must outlive it.
  TcpOverLink(const World& world, std::uint32_t viewer, RelayId relay, ViewerLink& link, SharedLink* shared);

  TcpEnd& viewer_end() { return viewer_end_; }
  TcpEnd& relay_end() { return relay_end_; }
  // Call after each send(). Then take_message() from both ends. Returns when to call it again.
  TrueTime poll(TrueTime now);
  // TCP payload toward the viewer, retransmissions included.
  [[nodiscard]] std::uint64_t down_bytes() const { return down_bytes_; }

 private:
  enum class Leg : std::uint8_t { kToLink, kToViewer, kToRelay };

  void transmit(TrueTime now);
  void arrive(TrueTime now, Leg leg, TcpSegment segment);

  RelayId relay_;
  Duration propagation_;
  ViewerLink& link_;
  SharedLink* shared_;
  TcpEnd viewer_end_;
  TcpEnd relay_end_;
  std::multimap<TrueTime, std::pair<Leg, TcpSegment>> under_way_;
  std::uint64_t down_bytes_ = 0;
};

}  // namespace holdfast::inline lab
