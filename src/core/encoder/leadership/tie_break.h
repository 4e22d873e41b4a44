#pragma once

#include <map>

#include "core/wire/votes.h"

namespace holdfast::inline core {

// Lets a lecture outlast the loss of one voter of two. An encoder that once had most of a set's consents at
// the same time may go on with half of the set, if those have consented to nobody else since. Half meets any
// majority, and a second encoder's majority would have broken a streak in the first one's half.
class TieBreak {
 public:
  void on_consent(RelayId voter, Instant good_until, std::uint64_t streak);
  // The voter has restarted, or consented to another.
  void on_bound(RelayId voter);
  // Call it after each consent, for each set that counts.
  void count(Instant now, const wire::Voters& set);

  [[nodiscard]] bool is_won(const wire::Voters& set, const std::vector<RelayId>& votes) const;
  // Whether the consents of these would let it outlast a loss that it cannot now.
  [[nodiscard]] bool would_gain(const wire::Voters& set, const std::vector<RelayId>& free_voters) const;

 private:
  struct Consent {
    Instant good_until = kLongAgo;
    std::uint64_t streak = 0;
  };

  [[nodiscard]] bool is_unbroken(const wire::Voters& set, RelayId voter) const;

  std::map<RelayId, Consent> newest_;
  std::map<wire::Voters, std::map<RelayId, std::uint64_t>> streaks_at_majority_;
};

}  // namespace holdfast::inline core
