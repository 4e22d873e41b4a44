#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "core/fleet/key_vote.h"
#include "core/wire/server_messages.h"

namespace holdfast::inline core {

// A relay's part in the key fence. It tells each encoder of the other's voters, since their files may differ,
// and of a later round, since control may have stopped before it had told everyone.
class Voter {
 public:
  Voter(Instant now, RelayId self, VoteNote* note) : self_(self), vote_(now, note) {}

  void follow(const wire::VoterRound& planned) {
    round_.is_recalled &= planned.is_recalled;
    advance_to(planned);
  }

  // Call it first for each request.
  std::optional<wire::VoterNews> compare_rounds(const wire::VoteRequest& vote_request) {
    advance_to(vote_request.round);
    if (!vote_request.wants_news && vote_request.round.number == round_.number) return std::nullopt;
    return wire::VoterNews{vote_request.life, vote_request.stamp, self_, round_};
  }

  // It consents only for the encoder that it follows or is about to, or a deposed leader that hears nothing
  // would bind the votes for ever. While it is bound, it answers that leader's hellos with its wait.
  std::optional<wire::KeyConsent> on_vote_request(Instant now, const wire::VoteRequest& vote_request,
                                                  const Run& followed) {
    if (vote_request.round.number != round_.number) return std::nullopt;
    const wire::Voters& voters = vote_request.round.voters;
    voters_of_.at(vote_request.index) = voters;
    if (!have_same_encoder(vote_request.run, followed)) return std::nullopt;
    const Duration wait = std::max(vote_.free_at(vote_request.life), now) - now;
    const bool answers = vote_request.wants_vote ? vote_.consent(now, vote_request.life, vote_request.lasts)
                                                 : wait > Duration{} && followed != Run{} &&
                                                       std::ranges::count(voters, self_) > 0;
    if (!answers) return std::nullopt;
    return wire::KeyConsent{vote_request.life,
                            vote_request.stamp,
                            vote_request.lasts,
                            self_,
                            voters_of_.at(1 - vote_request.index).value_or(voters),
                            wait};
  }

 private:
  void advance_to(const wire::VoterRound& round) {
    if (round_.advance_to(round)) voters_of_ = {};
  }

  RelayId self_;
  wire::VoterRound round_{.is_recalled = true};
  KeyVote vote_;
  std::array<std::optional<wire::Voters>, 2> voters_of_;
};

}  // namespace holdfast::inline core
