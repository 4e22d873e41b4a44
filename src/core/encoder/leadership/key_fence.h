#pragma once

#include <map>
#include <optional>

#include "core/encoder/encoder.h"
#include "core/encoder/leadership/electorate.h"
#include "core/encoder/leadership/key_limiter.h"
#include "core/encoder/leadership/peer.h"
#include "core/fleet/children.h"

namespace holdfast::inline core {

// Keeps all keys of a fleet over 2 s apart. With two encoders, a key needs this encoder's own vote, and also
// the other's or those of most voters. If the two name different voters, it needs most of each set. So any
// two keys share a vote. Where an encoder can be replaced there may be more than two, and only voters count.
class KeyFence {
 public:
  KeyFence(Instant now, std::uint64_t life, const EncoderConfig& config, Children& children, const Peer& peer,
           ServerPort& port);

  void on_message(Instant now, const Address& from, ByteView message);
  // `led` is the run that it leads, or none. While it leads, it keeps its vote for itself.
  void set_run(Instant now, const Run& led);
  void follow(const wire::VoterRound& planned);
  // At each hello. It names its voters to all, and learns how long they are bound.
  void review(Instant now);

  // Whether it has the votes. Call it by next_vote_request_at() from when a key is ready until a relay has
  // that key.
  bool seek_votes(Instant now);
  [[nodiscard]] Instant next_vote_request_at() const {
    return needs_votes() ? next_vote_request_at_ : kNever;
  }
  // No key can go out sooner. Voters may make it later.
  [[nodiscard]] Instant opens_at() const {
    return std::max(limiter_.opens_at(),
                    needs_votes() ? std::min(own_vote_.free_at(life_), others_free_at_) : kLongAgo);
  }
  // With the waits that voters have told of. It is only a forecast, and lets no key out.
  [[nodiscard]] Instant likely_opens_at(Instant now) const;
  [[nodiscard]] KeyLimiter& limiter() { return limiter_; }

  // False while the other encoder is heard, here or by a relay that is.
  bool declare_peer_dead(Instant now);
  // From the same process's last fence.
  void inherit(const KeyFence& last);
  [[nodiscard]] bool is_peer_declared_dead() const { return is_peer_declared_dead_; }
  // It hears too few of those whose votes it needs.
  [[nodiscard]] bool lacks_quorum(Instant now) const { return !is_quorum(votes_within_reach(now)); }
  // That has been so for some time.
  [[nodiscard]] bool is_blocked(Instant now) const;
  // If it led, it would not need the other encoder's vote.
  [[nodiscard]] bool hears_most_voters(Instant now) const;
  // As a leader tells the relays.
  [[nodiscard]] bool has_voters(Instant now) const;
  [[nodiscard]] const wire::Voters& voters() const { return electorate_.round().voters; }
  [[nodiscard]] bool do_voters_differ() const;
  [[nodiscard]] bool needs_votes() const { return config_.peer || config_.is_replaceable; }

 private:
  void on_peer_vote_request(Instant now, const Address& from, const wire::VoteRequest& vote_request);
  void note_others_voters(Instant now, const wire::Voters& voters);
  void begin_round();
  void send_vote_request(Instant now, const Address& to, RelayId voter, bool wants_vote);
  [[nodiscard]] bool is_peer_followed(Instant now) const;
  [[nodiscard]] bool is_quorum(const std::vector<RelayId>& votes) const;
  // They share a vote with any other key, even without this encoder's own.
  [[nodiscard]] bool suffice_alone(std::vector<RelayId> votes) const;
  [[nodiscard]] std::vector<RelayId> votes_within_reach(Instant now) const;
  [[nodiscard]] Duration consent_life(Instant now) const;

  Instant began_at_;
  std::uint64_t life_;
  const EncoderConfig& config_;
  Children& children_;
  const Peer& peer_;
  ServerPort& port_;
  KeyLimiter limiter_;
  KeyVote own_vote_;
  Run led_;
  Electorate electorate_;
  std::map<wire::Voters, Instant>
      voter_sets_;                       // its own voters and the other's, with when each set was last named
  std::map<RelayId, Instant> consents_;  // until when each is good
  std::map<RelayId, Instant> bound_until_;
  Instant others_free_at_ = kNever;  // while its own vote sits out after a start, if they suffice alone
  bool asked_without_own_vote_ = false;
  bool is_peer_declared_dead_ = false;
  Instant had_quorum_at_;
  Instant next_vote_request_at_ = kLongAgo;
  Instant reviewed_at_;
  Instant woken_at_ = kLongAgo;
};

}  // namespace holdfast::inline core
