#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "transport/quic/server_handshake.h"
#include "transport/quic/webtransport_server.h"

namespace holdfast::inline transport::quic {

// Stands before a server's handshakes, each of which costs as much as hundreds of packets. It lets them start
// at a set rate, in short turns between the thread's other work. When many are waiting or half open, a client
// must first show with a Retry that its address is its own; otherwise it is spared that round trip.
class HandshakeGate {
 public:
  // Takes a first packet. False if that started no handshake, because one had started meanwhile.
  using Start = std::function<bool(Instant now, const Arrival& arrival, ByteView packet)>;

  HandshakeGate(const WebTransportLimits& limits, PacketSink& sink, WebTransportCounters& counters,
                Start start);

  // A packet with a long header that belongs to no connection.
  void on_packet(Instant now, const Address& from, ByteView packet);
  // One that belongs to a connection whose hello is not yet whole. It goes before any new one.
  void on_rest_of_hello(Instant now, const Address& from, ByteView packet);
  void send_retry(Instant now, const Arrival& arrival);
  // Returns when to call it again.
  Instant poll(Instant now);
  [[nodiscard]] bool has_work() const { return !rests_.empty() || !waiting_.empty(); }

 private:
  struct Waiting {
    Instant since;
    Address from;
    std::optional<ngtcp2_cid> id_before_retry;
    Bytes packet;
  };

  void admit(Instant now, const Waiting& first);
  void offer_versions(const Address& from, const ngtcp2_version_cid& ids);
  std::optional<ngtcp2_cid> verify_token(Instant now, const Arrival& arrival);
  ngtcp2_tstamp token_time(Instant now);

  PacketSink& sink_;
  WebTransportCounters& counters_;
  Start start_;
  std::function<Duration()> cpu_time_;
  Duration spacing_;
  std::size_t max_waiting_;
  std::uint32_t crowd_;
  Instant next_start_ = kLongAgo;
  std::optional<Duration> used_by_last_turn_;  // if hellos have waited since
  std::deque<Waiting> waiting_;
  std::deque<Waiting> rests_;
  std::array<std::uint8_t, 32> secret_{};
  std::optional<Instant> token_origin_;
};

}  // namespace holdfast::inline transport::quic
