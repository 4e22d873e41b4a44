#pragma once

#include <map>
#include <span>

#include "core/captions/caption_exchange.h"

// The servers' parts in captions, beside their cores and like them with no I/O. A line goes from the relay
// where it was posted to both encoders, and from each to the other and down the tree.
namespace holdfast::inline core {

// It does the same whether or not its encoder leads, so a takeover changes nothing.
class EncoderCaptions {
 public:
  // `seed` must differ at each start.
  EncoderCaptions(std::uint64_t seed, ServerPort& port) : port_(port), exchange_(seed, port) {}

  // False if the datagram is not about captions.
  bool on_server_message(Instant now, const Address& from, ByteView datagram);
  [[nodiscard]] Instant deadline() const { return exchange_.deadline(); }
  // At the deadline, to its children and the other encoder.
  void announce(Instant now, std::span<const Address> receivers);

 private:
  ServerPort& port_;
  CaptionExchange exchange_;
};

class RelayCaptions {
 public:
  class Host : public ServerPort {
   public:
    // Outside any session, and counted against the relay's limit on messages upward.
    virtual void send_upward(const Address& to, ByteView message) = 0;
    virtual void send_to_viewer(ConnectionId connection, ByteView message) = 0;
    virtual std::vector<Address> encoders() = 0;
    virtual std::vector<Address> children() = 0;
    virtual std::vector<ConnectionId> seats() = 0;
  };

  // `seed` must differ at each start.
  RelayCaptions(std::uint64_t seed, Host& host)
      : host_(host), exchange_(seed, host), posts_(seed + 1, kPostLife) {}

  // The relay's own viewers get the line only as it comes back down, and so in the same order as all others.
  // Unless the line says which it follows, it follows the newest that this relay knows. One that names
  // itself follows none.
  void post(Instant now, wire::CaptionLine line);
  // Both are false if the message is not for captions. So is one of a flood, for the core to refuse.
  bool on_server_message(Instant now, const Address& from, ByteView datagram);
  bool on_viewer_message(Instant now, ConnectionId connection, ByteView message);
  // Returns when to call it again if no input comes first.
  Instant poll(Instant now);

  // Of the lines that have come down.
  [[nodiscard]] CaptionLog& log() { return exchange_.log(); }
  [[nodiscard]] Transcript& transcript() { return exchange_.transcript(); }

 private:
  // What one encoder has of the posts.
  struct Delivery {
    wire::FleetCaptionRequest acknowledged;
    Instant due_at = kNever;
    TokenBucket allowance{6, 3};
  };

  void deliver(Instant now, std::size_t encoder);
  void tell_strikes();
  bool on_transcript_message(Instant now, const Address& from, ByteView message);
  void tell_all(const auto& to_relays, const auto& to_viewers);

  Host& host_;
  CaptionExchange exchange_;
  CaptionLog posts_;
  std::array<Delivery, 2> deliveries_;
  TokenBucket transcript_upward_{2, 2};
  std::vector<std::uint64_t> untold_strikes_;
  std::map<ConnectionId, int> viewers_requests_;  // in this second
  Instant second_began_at_ = kLongAgo;
};

}  // namespace holdfast::inline core
