#include "core/encoder/leadership/key_fence.h"

#include <algorithm>

#include "core/fleet/leadership.h"

namespace holdfast::inline core {
namespace {

constexpr Duration kVoteRequestInterval = 60ms;
// Any farther, and each vote would lapse before the next came.
constexpr Duration kFarthestVoter = kConsentLife - kVoteRequestInterval;
constexpr Duration kHelloInterval = 200ms;
// Several hellos, and the round trip between two distant encoders.
constexpr Duration kPeerSilence = 1200ms;
// Longer than it takes the relays to find a new leader.
constexpr Duration kBlockedAfter = 1s;

bool is_within_reach(Instant now, const Child& child) {
  return child.is_heard(now) && child.path().least_round_trip() < kFarthestVoter;
}

}  // namespace

KeyFence::KeyFence(Instant now, std::uint64_t life, const EncoderConfig& config, const Children& children,
                   ServerPort& port)
    : began_at_(now),
      life_(life),
      config_(config),
      children_(children),
      port_(port),
      limiter_(now),
      own_vote_(now),
      electorates_{{config.voters, kNever}},
      had_quorum_at_(now) {}

void KeyFence::on_message(Instant now, const Address& from, ByteView message) {
  if (!config_.peer) return;
  wire::dispatch<wire::VoteRequest>(
      message, [&](const auto& vote_request) { on_peer_vote_request(now, from, vote_request); });
  wire::dispatch<wire::KeyConsent>(message, [&](const wire::KeyConsent& consent) {
    if (consent.life != life_ || began_at_ + consent.stamp > now) return;
    if (consent.wait != Duration{}) {
      bound_until_[consent.voter] = now + std::min(consent.wait, kConsentLife + kKeySpacing);
      return;
    }
    Instant& newest = consents_.try_emplace(consent.voter, kLongAgo).first->second;
    newest = std::max(newest, began_at_ + consent.stamp);
    if (consent.voter != kRoot && consent.others != config_.voters) electorates_[consent.others] = now;
  });
}

void KeyFence::on_peer_vote_request(Instant now, const Address& from, const wire::VoteRequest& vote_request) {
  if (vote_request.life == life_ || (vote_request.life == peer_.life && vote_request.stamp < peer_.stamp))
    return;
  const Instant echoed_at = began_at_ + vote_request.echo;
  const bool is_fresh =
      vote_request.echoed_life == life_ && echoed_at <= now && now - echoed_at < kPeerSilence;
  // Any vote request is returned while the other encoder is silent, since it may be the first of a new life.
  if (is_fresh || now - peer_heard_at_ > 2 * kHelloInterval) peer_ = vote_request;
  if (!is_fresh) return;
  peer_heard_at_ = std::max(peer_heard_at_, echoed_at);
  is_peer_declared_dead_ = false;
  limiter_.on_others_wait(now, std::min(vote_request.key_wait, kKeySpacing));
  // A relay may remember an older file of the other encoder's, and its word counts for as long as it is
  // repeated.
  std::erase_if(electorates_, [&](const auto& each) { return each.second < now - kPeerSilence; });
  if (vote_request.voters != config_.voters) electorates_[vote_request.voters] = now;
  if (led_ != Run{}) return;
  const Duration wait = std::max(own_vote_.free_at(vote_request.life), now) - now;
  if (vote_request.wants_vote ? own_vote_.consent(now, vote_request.life)
                              : wait > Duration{} && vote_request.run != Run{}) {
    send_message(port_, from, {},
                 wire::KeyConsent{.life = vote_request.life, .stamp = vote_request.stamp, .wait = wait});
  }
}

void KeyFence::poll(Instant now, const Run& led, wire::Input input, bool has_more, CopyMark copy) {
  input_ = input;
  has_more_ = has_more;
  copy_ = copy;
  if (std::exchange(led_, led) == Run{}) {
    had_quorum_at_ = now;
    // The other encoder may be about to lead too.
    if (led != Run{}) next_hello_at_ = std::min(next_hello_at_, now);
  }
  if (now < next_hello_at_) return;
  // While this process stood still it could hear nobody, which says nothing of the voters.
  had_quorum_at_ = std::min(now, had_quorum_at_ + (now - next_hello_at_));
  next_hello_at_ = now + kHelloInterval;
  if (is_peer_followed(now)) is_peer_declared_dead_ = false;
  if (!lacks_quorum(now)) had_quorum_at_ = now;
  if (config_.peer) send_vote_request(now, *config_.peer, false);
  for (const auto& child : children_.list()) send_vote_request(now, child->address(), false);
}

bool KeyFence::seek_votes(Instant now) {
  if (!config_.peer) return true;
  // One that hears too few could not use the votes, and would keep them from the other encoder.
  const auto is_heard = [&](const auto& child) { return child->is_responsive(now); };
  if (now >= next_vote_request_at_) {
    // It asks again at the very moment when enough voters are free.
    const Instant free_at = likely_opens_at(now);
    next_vote_request_at_ = std::min(now + kVoteRequestInterval, free_at > now ? free_at : kNever);
    if (std::ranges::none_of(children_.list(), is_heard) || !is_quorum(votes_within_reach(now)) ||
        !own_vote_.consent(now, life_))
      return false;
    send_vote_request(now, *config_.peer, true);
    for (const auto& child : children_.list()) {
      const auto has_child = [&](const auto& each) {
        return std::ranges::count(each.first, child->attach().relay) > 0;
      };
      if (std::ranges::any_of(electorates_, has_child)) send_vote_request(now, child->address(), true);
    }
  }
  std::vector<RelayId> votes;
  for (const auto& [voter, claimed_at] : consents_) {
    if (now - claimed_at <= kConsentLife) votes.push_back(voter);
  }
  return now >= own_vote_.free_at(life_) && is_quorum(votes);
}

void KeyFence::send_vote_request(Instant now, const Address& to, bool wants_vote) {
  const wire::VoteRequest vote_request{.life = life_,
                                       .stamp = now - began_at_,
                                       .echoed_life = peer_.life,
                                       .echo = peer_.stamp,
                                       .index = static_cast<std::uint8_t>(config_.index),
                                       .run = led_,
                                       .key_wait = limiter_.own_wait(now),
                                       .input = input_,
                                       .wants_vote = wants_vote,
                                       .has_only_test_picture = config_.has_only_test_picture,
                                       .has_more = has_more_,
                                       .voters = config_.voters,
                                       .copy = copy_};
  send_message(port_, to, {}, vote_request);
}

bool KeyFence::is_quorum(const std::vector<RelayId>& votes) const {
  const auto has_voted = [&](RelayId voter) { return std::ranges::count(votes, voter) > 0; };
  const auto has_majority = [&](const auto& each) {
    return 2 * std::ranges::count_if(each.first, has_voted) > std::ssize(each.first);
  };
  return !config_.peer || is_peer_declared_dead_ || has_voted(kRoot) ||
         std::ranges::all_of(electorates_, has_majority);
}

std::vector<RelayId> KeyFence::votes_within_reach(Instant now) const {
  std::vector<RelayId> votes;
  if (now - peer_heard_at_ < kFarthestVoter + 2 * kHelloInterval && peer_.run == Run{})
    votes.push_back(kRoot);
  for (const auto& child : children_.list()) {
    if (is_within_reach(now, *child) && child->progress()->run == led_)
      votes.push_back(child->attach().relay);
  }
  return votes;
}

Instant KeyFence::likely_opens_at(Instant now) const {
  const auto free_at = [&](RelayId voter) {
    const auto found = bound_until_.find(voter);
    return found == bound_until_.end() ? now : found->second;
  };
  std::vector<RelayId> votes = config_.peer ? votes_within_reach(now) : std::vector<RelayId>{};
  std::ranges::sort(votes, {}, free_at);
  Instant voted_at = now;
  for (; !votes.empty() && is_quorum(votes); votes.pop_back()) voted_at = free_at(votes.back());
  const Instant opens = opens_at();
  return std::max({now, voted_at, opens == kNever ? now + kKeySpacing : opens});
}

bool KeyFence::hears_most_voters(Instant now) const {
  std::vector<RelayId> votes;
  for (const auto& child : children_.list()) {
    if (is_within_reach(now, *child)) votes.push_back(child->attach().relay);
  }
  return is_quorum(votes);
}

const wire::VoteRequest* KeyFence::peer(Instant now) const {
  return now - peer_heard_at_ < kPeerSilence ? &peer_ : nullptr;
}

// Then it lives, whether or not this encoder can hear it.
bool KeyFence::is_peer_followed(Instant now) const {
  return std::ranges::any_of(children_.list(), [&](const auto& child) {
    return child->is_heard(now) && is_fed_by_other_encoder(*child->progress(), config_.index);
  });
}

bool KeyFence::declare_peer_dead(Instant now) {
  // Its last key is then old enough, too.
  is_peer_declared_dead_ = config_.peer && !is_peer_followed(now) &&
                           now - std::max(peer_heard_at_, began_at_) > kPeerSilence + kKeySpacing;
  return is_peer_declared_dead_;
}

bool KeyFence::is_blocked(Instant now) const {
  return led_ != Run{} && now - had_quorum_at_ > kBlockedAfter;
}

}  // namespace holdfast::inline core
