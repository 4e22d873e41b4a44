#pragma once

#include <memory>
#include <optional>

#include "transport/quic/server_handshake.h"
#include "transport/quic/server_session.h"

namespace holdfast::inline transport::quic {

// One connection of a server: a handshake, then a session, which overlap for a round trip.
class ServerConnection {
 public:
  ServerConnection(Instant now, PacketSink& sink, SharedCredentials credentials, const Arrival& arrival,
                   const OwnId& own_id, std::uint64_t packets_per_key);
  ~ServerConnection();

  void read(Instant now, const Address& from, ByteView packet, ByteList& inbox);
  // Returns when to call it again, unless a packet comes first.
  Instant service(Instant now);
  // As ServerSession::close().
  Bytes close(Instant now);

  // Null until the handshake is done.
  ServerSession* session() { return opening_ ? nullptr : &*session_; }
  // The signature, which is most of a handshake's cost, is still to be made.
  [[nodiscard]] bool awaits_hello() const { return opening_ && !session_; }
  [[nodiscard]] bool needs_retry() const;
  [[nodiscard]] bool ended() const;
  [[nodiscard]] bool failed() const;

 private:
  class Opening;

  std::unique_ptr<Opening> opening_;
  std::optional<ServerSession> session_;
};

}  // namespace holdfast::inline transport::quic
