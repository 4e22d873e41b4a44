#pragma once

#include <map>
#include <optional>

#include "encoder/key_limiter.h"
#include "fleet/children.h"

namespace holdfast {

// Keeps all keys of a fleet over 2 s apart. With two encoders, a key needs this encoder's own vote, and also
// the other's or those of most voters. So any two keys share a vote.
class KeyFence {
 public:
  KeyFence(Instant now, std::uint64_t run, std::optional<Address> peer, std::vector<RelayId> voters,
           const Children& children, ServerPort& port);

  void on_message(Instant now, const Address& from, ByteView message);
  void set_peer(const Address& peer) { peer_ = peer; }
  // While it leads, it keeps its vote for itself.
  void set_leading(std::optional<std::pair<Epoch, Term>> leading) { leading_ = leading; }
  // For a key that is ready. While it is false, call it again by deadline().
  bool may_publish(Instant now);
  [[nodiscard]] Instant deadline() const { return std::max(next_claim_at_, limiter_.opens_at()); }

  // No key can go out sooner. Voters may make it later.
  [[nodiscard]] Instant opens_at() const {
    return std::max(limiter_.opens_at(), peer_ ? own_vote_.free_at(run_) : kLongAgo);
  }
  [[nodiscard]] KeyLimiter& limiter() { return limiter_; }
  [[nodiscard]] bool has_peer() const { return peer_.has_value(); }

 private:
  Instant began_at_;
  std::uint64_t run_;
  std::optional<Address> peer_;
  std::vector<RelayId> voters_;
  const Children& children_;
  ServerPort& port_;
  KeyLimiter limiter_;
  KeyVote own_vote_;
  std::optional<std::pair<Epoch, Term>> leading_;
  std::map<RelayId, Instant> consents_;  // when the claim that each answered was sent
  Instant next_claim_at_ = kLongAgo;
};

}  // namespace holdfast
