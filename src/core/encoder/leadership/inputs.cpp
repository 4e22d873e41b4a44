#include "core/encoder/leadership/inputs.h"

#include <utility>

#include "core/fleet/leadership.h"

namespace holdfast::inline core {
namespace {

// A better input that is back within this time has cost viewers less than two changes of leader would.
constexpr Duration kLongestAbsence = 3s;
// By then a standby has heard that the recording is over, and does not play the last of its own copy.
constexpr Duration kEndIsKnown = 1s;

}  // namespace

void Inputs::poll(Instant now, const Run& led) {
  if (!config_.peer) return;
  if (const wire::VoteRequest* peer = fence_.peer(now)) {
    has_heard_peer_ = true;
    is_withheld_ = config_.has_only_test_picture && !peer->has_only_test_picture;
  } else if (config_.has_only_test_picture && !has_heard_peer_ && !cache_.spine().empty()) {
    is_withheld_ = cache_.spine().back()->header().codec != source_.format().codec;
  }
  if (own() == wire::Input::kMoving) moving_at_ = now;
  rivals_ = judge_rival(now, led);
  misses_voter_ = fence_.peer(now) == nullptr && !fence_.is_peer_declared_dead() &&
                  !std::ranges::all_of(config_.voters, [&](RelayId voter) { return heard_.contains(voter); });
  if (rivals_ < lately_ && now - lately_at_ < kLongestAbsence) return;
  lately_ = rivals_;
  lately_at_ = now;
}

// An encoder that is not heard may be alive beyond a split, unless every relay is on this side.
wire::Input Inputs::judge_rival(Instant now, const Run& led) {
  const bool is_news = std::exchange(counted_at_, fence_.peer_heard_at()) != fence_.peer_heard_at();
  if (is_news) fleet_ = 0;
  wire::Input served{};
  for (const auto& child : children_.list()) {
    if (!child->is_heard(now)) continue;
    const wire::Progress& its = *child->progress();
    heard_[child->attach().relay] = {now, its.relays};
    if (is_news || its.run != led) fleet_ = std::max(fleet_, its.fleet_relays);
    if (is_fed_by_other_encoder(its, config_.index)) served = std::max(served, its.standing.input);
  }
  // A relay with no leader ends its session every 2 s, and is back a moment later.
  std::erase_if(heard_, [&](const auto& each) { return now - each.second.at > kCutOffAfter; });
  if (const wire::VoteRequest* peer = fence_.peer(now)) return peer->input;
  std::uint64_t heard = 0;
  for (const auto& [relay, subtree] : heard_) heard += subtree.relays;
  return heard < fleet_ && !fence_.is_peer_declared_dead() ? wire::Input::kMoving : served;
}

wire::Input Inputs::own() const {
  if (state() != SourceState::kLive) return wire::Input::kNone;
  return source_.is_still_image() ? wire::Input::kStillImage : wire::Input::kMoving;
}

wire::Input Inputs::standing(Instant now) const {
  return state() == SourceState::kEnded && now - moving_at_ < kEndIsKnown ? wire::Input::kMoving : own();
}

bool Inputs::may_be_outdone() const {
  return own() == wire::Input::kNone && state() != SourceState::kEnded &&
         (rivals_ == wire::Input::kMoving || misses_voter_);
}

}  // namespace holdfast::inline core
