#include "core/encoder/leadership/inputs.h"

#include <utility>

#include "core/encoder/leadership/election.h"
#include "core/fleet/leadership.h"

namespace holdfast::inline core {
namespace {

// A better input that is back within this time has cost viewers less than two changes of leader would.
constexpr Duration kLongestAbsence = 3s;
// By then a standby's copy of the recording is over too, so it does not take over to play the last of it.
constexpr Duration kEndIsKnown = 1s;
// A sender with no sound is the slowest to be missed.
constexpr Duration kSourceIsMissed = 10s;
// A second for a copy's backlog, and time for the next picture.
constexpr Duration kSettling = 1300ms;

}  // namespace

void Inputs::poll(Instant now) {
  if (!config_.peer) return;
  is_rival_new_ = false;
  const wire::Merit before = std::exchange(merit_, merit_if_leading(now));
  if (const wire::PeerHello* peer = peer_.word(now)) {
    has_heard_peer_ = true;
    // Relays need a moment to tell of a new leader, or that it too has its presenter or its voters back.
    if (peer->run == Run{} || merit_ > before) uncontested_at_ = now;
    is_rival_new_ = peer->run != Run{} && now < uncontested_at_ + kPresenceCheck;
    is_withheld_ = config_.has_only_test_picture && !peer->has_only_test_picture;
  } else if (config_.has_only_test_picture && !has_heard_peer_ && last_known_ && !cache_.spine().empty()) {
    is_withheld_ = cache_.spine().back()->header().codec != source_.format().codec;
  }
  if (state() != SourceState::kEnded) moving_at_ = own() == wire::Input::kMoving ? now : kLongAgo;
  rivals_ = judge_rival(now);
  judge_parting(now);
  misses_voter_ = peer_.word(now) == nullptr && !fence_.is_peer_declared_dead() &&
                  !std::ranges::all_of(fence_.voters(), [&](RelayId voter) { return roster_.hears(voter); });
  has_restarted_apart_ = has_restarted_apart_ && misses_voter_;
  // After a recording's end, all that the other encoder could come back with is its start.
  const bool are_both_over = state() == SourceState::kEnded && peer_.word(now) != nullptr;
  if (rivals_ < lately_ && now - lately_at_ < kLongestAbsence && !are_both_over) return;
  lately_ = rivals_;
  lately_at_ = now;
}

void Inputs::judge_parting(Instant now) {
  const bool hears_peer = peer_.word(now) != nullptr;
  const bool is_rival_moving = rivals_ == wire::Input::kMoving;
  if (hears_peer) peer_moving_at_ = is_rival_moving ? now : kLongAgo;
  const bool has_lost_both = own() != wire::Input::kMoving && peer_moving_at_ > now - kSourceIsMissed;
  may_have_missed_lecture_ = !hears_peer && is_rival_moving && (may_have_missed_lecture_ || has_lost_both);
}

bool Inputs::may_peer_have_lecture(Instant now) const {
  return may_have_missed_lecture() || peer_moving_at_ > now - kSourceIsMissed;
}

bool Inputs::is_peer_moving(Instant now) const {
  const wire::PeerHello* peer = peer_.word(now);
  return peer != nullptr && peer->input == wire::Input::kMoving;
}

// An encoder that is not heard may be alive beyond a split, unless every relay is on this side.
wire::Input Inputs::judge_rival(Instant now) {
  wire::Input served{};
  for (const Child* child : roster_.present()) {
    const wire::Progress& its = *child->progress();
    if (is_fed_by_other_encoder(its, config_.index))
      last_known_ = served = std::max(served, its.standing.merit.input);
  }
  if (const wire::PeerHello* peer = peer_.word(now)) return last_known_.emplace(peer->input);
  if (roster_.hears_all() || fence_.is_peer_declared_dead()) return served;
  // Servers that are switched off look the same, so an image is not held back on a mere guess.
  return own() == wire::Input::kNone ? wire::Input::kMoving : last_known_.value_or(wire::Input::kNone);
}

wire::Input Inputs::own() const {
  if (state() != SourceState::kLive) return wire::Input::kNone;
  return source_.is_still_image() ? wire::Input::kStillImage : wire::Input::kMoving;
}

bool Inputs::is_settling(Instant now) const {
  const Instant live_since = source_.live_since();
  const Instant called_at = source_.presented_since();
  // A source is live a moment before its first capture.
  return source_.state() == SourceState::kLive && called_at != kLongAgo && called_at < live_since &&
         live_since > now - kSettling;
}

wire::Merit Inputs::merit(Instant now) const {
  const bool has_just_ended = state() == SourceState::kEnded && now - moving_at_ < kEndIsKnown;
  return {has_just_ended ? wire::Input::kMoving : own(), fence_.has_voters(now)};
}

bool Inputs::is_rival_candidate(Instant now) const {
  const wire::PeerHello* peer = peer_.word(now);
  return peer != nullptr && peer->run == Run{} && peer->input >= own();
}

bool Inputs::may_be_outdone() const {
  return own() == wire::Input::kNone && state() != SourceState::kEnded &&
         (rivals_ == wire::Input::kMoving || misses_voter_);
}

}  // namespace holdfast::inline core
