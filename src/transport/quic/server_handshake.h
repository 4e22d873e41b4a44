#pragma once

#include <optional>

#include "transport/quic/library_connection.h"

namespace holdfast::inline transport::quic {

// A client's first packet, which a server has chosen to answer.
struct Arrival {
  Address from;
  ngtcp2_pkt_hd header{};
  // If the packet carries a good Retry token: the id that the client used before.
  std::optional<ngtcp2_cid> id_before_retry;
};

// How the server's side of a connection is known.
struct OwnId {
  ngtcp2_cid id{};
  AesBlock reset_token{};
};

// Random, but for the first byte, which stays as the client chose it.
ngtcp2_cid draw_server_id(const Arrival& arrival);

// The Initial and Handshake packets of a server's connection. It is dropped once established.
class ServerHandshake : public LibraryConnection {
 public:
  ServerHandshake(Instant now, PacketSink& sink, SharedCredentials credentials, const Arrival& arrival,
                  const OwnId& own_id);

  using LibraryConnection::read_packet;
  void service(Instant now);

  // Known once the client's hello has been read.
  [[nodiscard]] std::optional<TrafficSecrets> secrets() const { return tls().secrets(); }
  // Known by then too.
  [[nodiscard]] PeerLimits peer_limits() const;
  // It failed because a later packet of the client's hello came first.
  [[nodiscard]] bool needs_retry() const { return error() == NGTCP2_ERR_RETRY; }
};

// The 1-RTT packet that ends a UDP payload, or nothing.
ByteView skip_handshake_packets(ByteView packets);

}  // namespace holdfast::inline transport::quic
