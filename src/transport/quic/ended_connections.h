#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "transport/quic/aes.h"
#include "transport/quic/webtransport_server.h"

namespace holdfast::inline transport::quic {

// Answers a peer that goes on sending to a connection that the server has dropped: for a while with the
// packet that closed it, and after that with a stateless reset (RFC 9000, sections 10.2 and 10.3).
class EndedConnections {
 public:
  explicit EndedConnections(PacketSink& sink);

  // What the handshake must tell the peer of the connection with this id.
  AesBlock reset_token(const std::uint8_t* id);
  // `closing_packet` is empty if the peer itself closed, and so must be sent nothing.
  void add(Instant now, const std::uint8_t* id, const Address& peer, Bytes closing_packet);
  // A packet with a short header that belongs to no connection.
  void on_packet(Instant now, const Address& from, ByteView packet);

 private:
  struct Closing {
    Address peer;
    Bytes packet;
    std::uint64_t packets_heard = 0;
  };

  void forget_old(Instant now);
  void send_reset(const Address& to, ByteView cause);

  PacketSink& sink_;
  AesBlockCipher token_key_;
  boost::unordered_flat_map<std::uint64_t, Closing> closing_;
  std::deque<std::pair<Instant, std::uint64_t>> expiries_;
};

}  // namespace holdfast::inline transport::quic
