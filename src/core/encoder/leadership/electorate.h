#pragma once

#include <map>

#include "core/wire/votes.h"

namespace holdfast::inline core {

// Whose votes an encoder may count. A host that has started from an old disk can believe in a round of voters
// that is long over. So its word counts only once control has answered it, or it is known to have missed
// nothing.
class Electorate {
 public:
  // Those of a config file, which are round 0 and need no such care.
  explicit Electorate(wire::Voters voters) : round_{.voters = std::move(voters)} {}

  // Each is true if a new round has begun.
  bool follow(const wire::VoterRound& planned);
  bool hear(Instant asked_at, const wire::VoterNews& news, bool has_peer);

  void hear_peer(Instant now, const wire::VoterRound& peers);

  [[nodiscard]] const wire::VoterRound& round() const { return round_; }
  // The round's voters and its former ones.
  [[nodiscard]] wire::Voters everyone() const;
  [[nodiscard]] bool may_count(Instant now, RelayId voter) const;
  [[nodiscard]] bool wants_news_of(Instant now, RelayId relay) const;

 private:
  struct Answers {
    Instant last_at = kLongAgo;
    Instant trusted_at = kLongAgo;
  };

  [[nodiscard]] Answers answers_of(RelayId voter) const;

  wire::VoterRound round_;
  bool is_caught_up_ = false;
  Instant peer_agreed_at_ = kLongAgo;
  std::map<RelayId, Answers> answers_;
};

}  // namespace holdfast::inline core
