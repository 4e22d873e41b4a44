#pragma once

#include <array>
#include <optional>

#include "fleet/key_vote.h"
#include "wire/server_messages.h"

namespace holdfast {

// A relay's part in the key fence. It tells each encoder of the other's voters, since their files may differ.
class Voter {
 public:
  Voter(Instant now, RelayId self) : self_(self), vote_(now) {}

  // It consents only for the run that it follows, or a deposed leader that hears nothing would bind the votes
  // for ever.
  std::optional<wire::KeyConsent> on_claim(Instant now, const wire::KeyClaim& claim, const Run& followed) {
    voters_of_.at(claim.index) = claim.voters;
    if (!claim.wants_vote || claim.run != followed || !vote_.consent(now, claim.life)) return std::nullopt;
    return wire::KeyConsent{claim.life, claim.stamp, self_,
                            voters_of_.at(1 - claim.index).value_or(claim.voters)};
  }

 private:
  RelayId self_;
  KeyVote vote_;
  std::array<std::optional<wire::Voters>, 2> voters_of_;
};

}  // namespace holdfast
