#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <optional>
#include <vector>

#include "core/base/token_bucket.h"
#include "core/relay/seat.h"

namespace holdfast::inline core {

// In one piece with its seat, so that both can be fetched from memory at once.
struct ViewerConnection {
  static constexpr double kMessagesPerSecond = 500;
  static constexpr double kMessagesBurst = 2000;
  // A player repeats a request 33 times a second at most.
  static constexpr double kSeatlessMessagesPerSecond = 40;
  static constexpr double kSeatlessBurst = 150;

  ViewerConnection(ConnectionId own_id, Carrier own_carrier, Instant now)
      : id(own_id), carrier(own_carrier), heard_at(now) {}

  ConnectionId id;
  Carrier carrier;
  Instant heard_at;
  TokenBucket allowance{kMessagesPerSecond, kMessagesBurst};
  TokenBucket seatless_allowance{kSeatlessMessagesPerSecond, kSeatlessBurst};
  std::uint64_t newest_hello = 0;
  std::optional<std::uint64_t> answered_request;  // by its sequence base, with the seat or the refusal
  wire::Refusal refusal;
  std::optional<ViewerId> viewer;  // its first hello's, and it may name no other
  SeatPass pass;                   // the first genuine one that it showed, or that of its seat
  bool had_watched = false;        // it had that pass before it had the seat
  Instant queued_for = kNever;
  bool is_in_key_line = false;
  std::optional<Seat> seat;
};

// A section's connections. Only its Door adds, seats and removes them.
struct ConnectionTable {
  [[nodiscard]] ViewerConnection* find(ConnectionId id) const {
    const auto found = open.find(id);
    return found == open.end() ? nullptr : found->second.get();
  }

  boost::unordered_flat_map<ConnectionId, std::unique_ptr<ViewerConnection>> open;
  boost::unordered_flat_map<ViewerId, ViewerConnection*> by_viewer;  // the seated
  std::vector<ViewerConnection*> seated;                             // oldest first
  std::vector<Seat*> seats;                                          // in the same order
};

}  // namespace holdfast::inline core
