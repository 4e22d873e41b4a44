#include "core/encoder/leadership/key_fence.h"

#include <algorithm>

#include "core/fleet/leadership.h"

namespace holdfast::inline core {
namespace {

constexpr Duration kVoteRequestInterval = 60ms;
// Longer than it takes the relays to find a new leader.
constexpr Duration kBlockedAfter = 1s;

}  // namespace

KeyFence::KeyFence(Instant now, std::uint64_t life, const EncoderConfig& config, Children& children,
                   const Peer& peer, ServerPort& port)
    : began_at_(now),
      life_(life),
      config_(config),
      children_(children),
      peer_(peer),
      port_(port),
      limiter_(now),
      own_vote_(now, config.vote_note),
      electorate_(config.voters),
      had_quorum_at_(now),
      reviewed_at_(now) {
  begin_round();
}

void KeyFence::on_message(Instant now, const Address& from, ByteView message) {
  if (!needs_votes()) return;
  wire::dispatch<wire::VoteRequest>(
      message, [&](const auto& vote_request) { on_peer_vote_request(now, from, vote_request); });
  wire::dispatch<wire::KeyConsent>(message, [&](const wire::KeyConsent& consent) {
    const Instant asked_at = began_at_ + consent.stamp;
    if (consent.life != life_ || asked_at > now) return;
    if (consent.wait != Duration{}) {
      bound_until_[consent.voter] = now + std::min(consent.wait, kLongestConsent + kKeySpacing);
      return;
    }
    Instant& newest = consents_.try_emplace(consent.voter, kLongAgo).first->second;
    newest = std::max(newest, began_at_ + consent.stamp + consent.lasts);
    if (consent.voter != kRoot) note_others_voters(now, consent.others);
  });
  wire::dispatch<wire::VoterNews>(message, [&](const wire::VoterNews& news) {
    if (news.life != life_ || news.stamp > now - began_at_) return;
    const bool has_peer = config_.peer.value_or(Address{}) != Address{};
    if (electorate_.hear(began_at_ + news.stamp, news, has_peer)) begin_round();
  });
}

// Only config files can differ. Plans are put in order by their rounds.
void KeyFence::note_others_voters(Instant now, const wire::Voters& voters) {
  if (electorate_.round().number == 0 && voters != config_.voters) voter_sets_[voters] = now;
}

void KeyFence::on_peer_vote_request(Instant now, const Address& from, const wire::VoteRequest& vote_request) {
  // Its hellos show which of its requests are no replay.
  const wire::PeerHello* hello = peer_.word(now);
  if (hello == nullptr || vote_request.life != hello->life || vote_request.stamp < hello->stamp) return;
  is_peer_declared_dead_ = false;
  electorate_.hear_peer(now, vote_request.round);
  limiter_.on_others_wait(now, std::min(vote_request.key_wait, kKeySpacing));
  // A relay may remember an older file of the other encoder's, and its word counts for as long as it is
  // repeated.
  std::erase_if(voter_sets_, [&](const auto& each) { return each.second < now - kEncoderSilence; });
  note_others_voters(now, vote_request.round.voters);
  if (led_ != Run{}) return;
  const Duration wait = std::max(own_vote_.free_at(vote_request.life), now) - now;
  if (vote_request.wants_vote ? own_vote_.consent(now, vote_request.life, vote_request.lasts)
                              : wait > Duration{} && vote_request.run != Run{}) {
    send_message(port_, from, {},
                 wire::KeyConsent{.life = vote_request.life,
                                  .stamp = vote_request.stamp,
                                  .lasts = vote_request.lasts,
                                  .wait = wait});
  }
}

void KeyFence::set_run(Instant now, const Run& led) {
  if (std::exchange(led_, led) == Run{}) had_quorum_at_ = now;
}

void KeyFence::follow(const wire::VoterRound& planned) {
  if (electorate_.follow(planned)) begin_round();
}

void KeyFence::inherit(const KeyFence& last) {
  is_peer_declared_dead_ = last.is_peer_declared_dead_;
  electorate_ = last.electorate_;
  begin_round();
}

void KeyFence::begin_round() {
  const wire::VoterRound& round = electorate_.round();
  voter_sets_ = {{round.voters, kNever}};
  if (!round.former.empty()) voter_sets_[round.former] = kNever;
  if (needs_votes()) children_.set_voters(electorate_.everyone());
}

bool KeyFence::do_voters_differ() const {
  return electorate_.round().number == 0 && voter_sets_.size() > 1;
}

void KeyFence::review(Instant now) {
  // While this process stood still it could hear nobody, which says nothing of the voters.
  const Duration late = std::max(now - std::exchange(reviewed_at_, now) - kHelloInterval, Duration{});
  had_quorum_at_ = std::min(now, had_quorum_at_ + late);
  if (late > kHelloInterval) woken_at_ = now;
  if (is_peer_followed(now)) is_peer_declared_dead_ = false;
  if (!lacks_quorum(now)) had_quorum_at_ = now;
  others_free_at_ = kNever;
  if (now < began_at_ + kConsentLife + kKeySpacing && suffice_alone(votes_within_reach(now))) {
    others_free_at_ = now;
    for (const auto& [voter, until] : bound_until_) others_free_at_ = std::max(others_free_at_, until);
  }
  if (config_.peer) send_vote_request(now, *config_.peer, kRoot, false);
  for (const auto& child : children_.list())
    send_vote_request(now, child->address(), child->attach().relay, false);
}

bool KeyFence::seek_votes(Instant now) {
  if (!needs_votes()) return true;
  // One that hears too few could not use the votes, and would keep them from the other encoder.
  const auto is_heard = [&](const auto& child) { return child->is_responsive(now); };
  if (now >= next_vote_request_at_) {
    // It asks again at the very moment when enough voters are free.
    const Instant free_at = likely_opens_at(now);
    next_vote_request_at_ = std::min(now + kVoteRequestInterval, free_at > now ? free_at : kNever);
    if (std::ranges::none_of(children_.list(), is_heard) || !is_quorum(votes_within_reach(now))) return false;
    const bool has_own_vote = own_vote_.consent(now, life_, consent_life(now));
    if (!has_own_vote && now < others_free_at_) return false;
    asked_without_own_vote_ = !has_own_vote;
    if (config_.peer) send_vote_request(now, *config_.peer, kRoot, true);
    for (const auto& child : children_.list()) {
      const auto has_child = [&](const auto& each) {
        return std::ranges::count(each.first, child->attach().relay) > 0;
      };
      if (std::ranges::any_of(voter_sets_, has_child))
        send_vote_request(now, child->address(), child->attach().relay, true);
    }
  }
  std::vector<RelayId> votes;
  for (const auto& [voter, good_until] : consents_) {
    if (now <= good_until && electorate_.may_count(now, voter)) votes.push_back(voter);
  }
  if (now < own_vote_.free_at(life_)) return suffice_alone(votes);
  // Its own vote may have come free since it asked, and must then not go to the other encoder too.
  return is_quorum(votes) && (!asked_without_own_vote_ || own_vote_.consent(now, life_, consent_life(now)));
}

bool KeyFence::suffice_alone(std::vector<RelayId> votes) const {
  const bool has_peers_vote = std::erase(votes, kRoot) > 0;
  return (has_peers_vote || config_.is_replaceable) && !is_peer_declared_dead_ && is_quorum(votes);
}

void KeyFence::send_vote_request(Instant now, const Address& to, RelayId voter, bool wants_vote) {
  const wire::VoteRequest vote_request{.life = life_,
                                       .stamp = now - began_at_,
                                       .lasts = wants_vote ? consent_life(now) : kConsentLife,
                                       .index = static_cast<std::uint8_t>(config_.index),
                                       .run = led_,
                                       .key_wait = limiter_.own_wait(now),
                                       .wants_vote = wants_vote,
                                       .round = electorate_.round(),
                                       .wants_news = !wants_vote && electorate_.wants_news_of(now, voter)};
  send_message(port_, to, {}, vote_request);
}

bool KeyFence::is_quorum(const std::vector<RelayId>& votes) const {
  const auto has_voted = [&](RelayId voter) { return std::ranges::count(votes, voter) > 0; };
  const auto has_majority = [&](const auto& each) {
    return 2 * std::ranges::count_if(each.first, has_voted) > std::ssize(each.first);
  };
  const bool has_peers_leave = !config_.peer || is_peer_declared_dead_ || has_voted(kRoot);
  return (has_peers_leave && !config_.is_replaceable) || std::ranges::all_of(voter_sets_, has_majority);
}

std::vector<RelayId> KeyFence::votes_within_reach(Instant now) const {
  std::vector<RelayId> votes;
  const wire::PeerHello* hello = peer_.word(now);
  if (hello != nullptr && hello->run == Run{} && peer_.round_trip() < kCutOffAfter &&
      now - peer_.heard_at() < std::max(peer_.round_trip(), kConsentLife) + 2 * kHelloInterval)
    votes.push_back(kRoot);
  for (const auto& child : children_.list()) {
    if (child->is_heard(now) && electorate_.may_count(now, child->attach().relay) &&
        (have_same_encoder(child->progress()->run, led_) || child->requests(now).merge))
      votes.push_back(child->attach().relay);
  }
  return votes;
}

// The way to the farthest voter that it needs and back, and then time for its next request to be answered
// too.
Duration KeyFence::consent_life(Instant now) const {
  std::vector<RelayId> votes = votes_within_reach(now);
  const auto round_trip = [&](RelayId voter) {
    const auto is_it = [&](const auto& child) { return child->attach().relay == voter; };
    const auto child = std::ranges::find_if(children_.list(), is_it);
    return voter == kRoot ? peer_.round_trip() : (*child)->path().least_round_trip();
  };
  std::ranges::sort(votes, {}, round_trip);
  Duration farthest{};
  for (; !votes.empty() && is_quorum(votes); votes.pop_back()) farthest = round_trip(votes.back());
  return std::clamp(farthest + kVoteRequestInterval * 5 / 3, kConsentLife, kLongestConsent);
}

Instant KeyFence::likely_opens_at(Instant now) const {
  const auto free_at = [&](RelayId voter) {
    const auto found = bound_until_.find(voter);
    return found == bound_until_.end() ? now : found->second;
  };
  std::vector<RelayId> votes = needs_votes() ? votes_within_reach(now) : std::vector<RelayId>{};
  std::ranges::sort(votes, {}, free_at);
  Instant voted_at = now;
  for (; !votes.empty() && is_quorum(votes); votes.pop_back()) voted_at = free_at(votes.back());
  const Instant opens = opens_at();
  return std::max({now, voted_at, opens == kNever ? now + kKeySpacing : opens});
}

bool KeyFence::hears_most_voters(Instant now) const {
  std::vector<RelayId> votes;
  for (const auto& child : children_.list()) {
    if (child->is_heard(now) && electorate_.may_count(now, child->attach().relay))
      votes.push_back(child->attach().relay);
  }
  return is_quorum(votes);
}

bool KeyFence::has_voters(Instant now) const {
  return !lacks_quorum(now) || hears_most_voters(now) || now - woken_at_ < kCutOffAfter;
}

// Then it lives, whether or not this encoder can hear it.
bool KeyFence::is_peer_followed(Instant now) const {
  return std::ranges::any_of(children_.list(), [&](const auto& child) {
    return child->is_heard(now) && is_fed_by_other_encoder(*child->progress(), config_.index);
  });
}

bool KeyFence::declare_peer_dead(Instant now) {
  // Its last key is then old enough, too.
  is_peer_declared_dead_ = config_.peer && !config_.is_replaceable && !is_peer_followed(now) &&
                           now - std::max(peer_.heard_at(), began_at_) > kEncoderSilence + kKeySpacing;
  return is_peer_declared_dead_;
}

bool KeyFence::is_blocked(Instant now) const {
  return led_ != Run{} && now - had_quorum_at_ > kBlockedAfter;
}

}  // namespace holdfast::inline core
