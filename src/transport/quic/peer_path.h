#pragma once

#include <array>
#include <optional>

#include "core/base/address.h"
#include "core/base/time.h"
#include "transport/quic/frames.h"

namespace holdfast::inline transport::quic {

using PathToken = std::array<std::uint8_t, kPathTokenBytes>;

// Where a session's packets go while a NAT moves its peer (RFC 9000, sections 8.2 and 9.3).
//
// A new port of a proved host gets the stream at once. A new host may be sent only three times what it has
// sent, which is less than one piece, so the stream follows when that host has answered a challenge.
class PeerPath {
 public:
  struct Challenge {
    Address to;
    PathToken token{};
    bool padded = false;
    // A copy of a packet may have won a race from elsewhere. Drawing packets from here undoes that.
    std::optional<Address> former;
  };

  explicit PeerPath(const Address& proved) : destination_(proved), proved_(proved) {}

  // Takes the peer's newest packet that is more than a probe. Packets draw the challenges, which therefore
  // outlast loss with no timer.
  std::optional<Challenge> on_packet(Instant now, const Address& from) {
    return !trial_ && from == proved_ ? std::nullopt : follow(now, from);
  }
  void on_response(ByteView token);
  // Goes back to the proved address if the new one has not answered in time.
  void expire(Instant now);

  [[nodiscard]] const Address& destination() const { return destination_; }
  [[nodiscard]] const Address& proved() const { return proved_; }
  [[nodiscard]] Instant deadline() const { return trial_ ? trial_->ends : kNever; }

 private:
  struct Trial {
    Address address;
    Instant ends;
    Instant next_challenge = kLongAgo;
    PathToken token{};
  };

  std::optional<Challenge> follow(Instant now, const Address& from);

  Address destination_;
  Address proved_;
  std::optional<Trial> trial_;
};

}  // namespace holdfast::inline transport::quic
