#include "core/encoder/leadership/electorate.h"

#include "core/fleet/key_vote.h"

namespace holdfast::inline core {

bool Electorate::follow(const wire::VoterRound& planned) {
  is_caught_up_ |= !planned.is_recalled;
  return round_.advance_to(planned);
}

bool Electorate::hear(Instant asked_at, const wire::VoterNews& news, bool has_peer) {
  const bool has_begun = round_.advance_to(news.round);
  if (!round_.names(news.voter)) return has_begun;
  const Instant lately = asked_at - kVoterTrustedFor;
  Answers& answers = answers_[news.voter];
  answers.last_at = std::max(answers.last_at, asked_at);
  if (!news.round.is_recalled || answers.trusted_at > lately)
    answers.trusted_at = std::max(answers.trusted_at, asked_at);
  // Two of these hosts would know of a later round, so one old disk cannot hide it. This is how a campus
  // comes back from a power cut without control. A lone voter has nobody to bear it out.
  const wire::Voters voters = everyone();
  const auto has_answered = [&](RelayId voter) { return answers_of(voter).last_at > lately; };
  if (voters.size() > 1 && std::ranges::all_of(voters, has_answered)) {
    is_caught_up_ |= !has_peer || peer_agreed_at_ > lately;
    for (const RelayId voter : voters) answers_[voter].trusted_at = answers_[voter].last_at;
  }
  return has_begun;
}

void Electorate::hear_peer(Instant now, const wire::VoterRound& peers) {
  peer_agreed_at_ = peers.number != 0 && peers.number <= round_.number ? now : kLongAgo;
}

wire::Voters Electorate::everyone() const {
  wire::Voters all;
  std::ranges::set_union(round_.voters, round_.former, std::back_inserter(all));
  return all;
}

bool Electorate::may_count(Instant now, RelayId voter) const {
  return round_.number == 0 || (is_caught_up_ && answers_of(voter).trusted_at > now - kVoterTrustedFor);
}

bool Electorate::wants_news_of(Instant now, RelayId relay) const {
  return round_.names(relay) && !may_count(now + kVoterTrustedFor * 9 / 10, relay);
}

Electorate::Answers Electorate::answers_of(RelayId voter) const {
  const auto found = answers_.find(voter);
  return found == answers_.end() ? Answers{} : found->second;
}

}  // namespace holdfast::inline core
