#include "core/encoder/leadership/inputs.h"

#include <limits>
#include <utility>

#include "core/fleet/leadership.h"

namespace holdfast::inline core {
namespace {

// A better input that is back within this time has cost viewers less than two changes of leader would.
constexpr Duration kLongestAbsence = 3s;
// By then a standby's copy of the recording is over too, so it does not take over to play the last of it.
constexpr Duration kEndIsKnown = 1s;
// Until then, relays may still tell of the time before it led.
constexpr Duration kNewLeaderIsKnown = 150ms;

}  // namespace

void Inputs::poll(Instant now, const Run& led) {
  if (!config_.peer) return;
  is_rival_new_ = false;
  if (const wire::VoteRequest* peer = fence_.peer(now)) {
    has_heard_peer_ = true;
    if (peer->run == Run{}) peer_stood_by_at_ = now;
    is_rival_new_ = peer->run != Run{} && now - peer_stood_by_at_ < kNewLeaderIsKnown;
    is_withheld_ = config_.has_only_test_picture && !peer->has_only_test_picture;
  } else if (config_.has_only_test_picture && !has_heard_peer_ && last_known_ && !cache_.spine().empty()) {
    is_withheld_ = cache_.spine().back()->header().codec != source_.format().codec;
  }
  if (state() != SourceState::kEnded) moving_at_ = own() == wire::Input::kMoving ? now : kLongAgo;
  rivals_ = judge_rival(now, led);
  misses_voter_ = fence_.peer(now) == nullptr && !fence_.is_peer_declared_dead() &&
                  !std::ranges::all_of(config_.voters, [&](RelayId voter) { return heard_.contains(voter); });
  // After a recording's end, all that the other encoder could come back with is its start.
  const bool are_both_over = state() == SourceState::kEnded && fence_.peer(now) != nullptr;
  if (rivals_ < lately_ && now - lately_at_ < kLongestAbsence && !are_both_over) return;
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
    if (is_fed_by_other_encoder(its, config_.index))
      last_known_ = served = std::max(served, its.standing.input);
  }
  // A relay with no leader ends its session every 2 s, and is back a moment later.
  std::erase_if(heard_, [&](const auto& each) { return now - each.second.at > kCutOffAfter; });
  if (const wire::VoteRequest* peer = fence_.peer(now)) return last_known_.emplace(peer->input);
  std::uint64_t heard = 0;
  for (const auto& [relay, subtree] : heard_) heard += subtree.relays;
  if (heard >= fleet_ || fence_.is_peer_declared_dead()) return served;
  // Servers that are switched off look the same, so an image is not held back on a mere guess.
  return own() == wire::Input::kNone ? wire::Input::kMoving : last_known_.value_or(wire::Input::kNone);
}

wire::Input Inputs::own() const {
  if (state() != SourceState::kLive) return wire::Input::kNone;
  return source_.is_still_image() ? wire::Input::kStillImage : wire::Input::kMoving;
}

CopyMark Inputs::copy_mark(Instant now, bool leads) const {
  if (!leads) return source_.copy_mark(std::numeric_limits<std::uint32_t>::max());
  const wire::VoteRequest* peer = fence_.peer(now);
  return peer == nullptr ? CopyMark{} : source_.copy_mark(peer->copy.stretches);
}

CopyMark Inputs::leaders_copy_mark(Instant now) const {
  const wire::VoteRequest* peer = fence_.peer(now);
  return peer == nullptr || peer->run == Run{} ? CopyMark{} : peer->copy;
}

// A copy that is cut short may look whole. So only the other encoder knows that it is not the lecture's end.
wire::Input Inputs::standing(Instant now) const {
  const wire::VoteRequest* peer = fence_.peer(now);
  if (source_.remainder() == Remainder::kNone && peer != nullptr && peer->has_more) return wire::Input::kNone;
  return state() == SourceState::kEnded && now - moving_at_ < kEndIsKnown ? wire::Input::kMoving : own();
}

bool Inputs::is_rival_candidate(Instant now) const {
  const wire::VoteRequest* peer = fence_.peer(now);
  return peer != nullptr && peer->run == Run{} && peer->input >= own();
}

bool Inputs::may_be_outdone() const {
  return own() == wire::Input::kNone && state() != SourceState::kEnded &&
         (rivals_ == wire::Input::kMoving || misses_voter_);
}

}  // namespace holdfast::inline core
