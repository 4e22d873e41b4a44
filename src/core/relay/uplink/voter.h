#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "core/base/random.h"
#include "core/fleet/key_vote.h"
#include "core/wire/server_messages.h"

namespace holdfast::inline core {

// A relay's part in the key fence. It tells each encoder of the other's voters and its predecessor's, since
// their files may differ, and of a later round, since control may have stopped before it had told everyone.
class Voter {
 public:
  Voter(Instant now, RelayId self, VoteNote* note, Random random)
      : self_(self), random_(random), vote_(now, note) {}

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
    Slot& slot = slots_.at(vote_request.index);
    slot.hear(vote_request);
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
                            slots_.at(1 - vote_request.index).voters.value_or(voters),
                            wait,
                            slot.predecessors,
                            random_.fork(vote_.turns()).next() >> 1};  // a number has 63 bits
  }

 private:
  struct Slot {
    // A new generation's first key has had most of the old voters, who refuse the old host from then on.
    void hear(const wire::VoteRequest& vote_request) {
      if (vote_request.has_made_key) {
        predecessors.clear();
      } else if (vote_request.generation > generation && predecessors.empty() && voters &&
                 voters != vote_request.round.voters) {
        predecessors = *voters;
      }
      generation = vote_request.generation;
      voters = vote_request.round.voters;
    }

    std::uint32_t generation = 0;
    std::optional<wire::Voters> voters;
    wire::Voters predecessors;
  };

  void advance_to(const wire::VoterRound& round) {
    if (round_.advance_to(round)) slots_ = {};
  }

  RelayId self_;
  Random random_;
  wire::VoterRound round_{.is_recalled = true};
  KeyVote vote_;
  std::array<Slot, 2> slots_;
};

}  // namespace holdfast::inline core
