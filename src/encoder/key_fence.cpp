#include "encoder/key_fence.h"

#include <algorithm>

namespace holdfast {
namespace {

constexpr Duration kClaimInterval = 60ms;

}  // namespace

KeyFence::KeyFence(Instant now, std::uint64_t run, std::optional<Address> peer, std::vector<RelayId> voters,
                   const Children& children, ServerPort& port)
    : began_at_(now),
      run_(run),
      peer_(peer),
      voters_(std::move(voters)),
      children_(children),
      port_(port),
      limiter_(now),
      own_vote_(now) {}

void KeyFence::on_message(Instant now, const Address& from, ByteView message) {
  wire::dispatch<wire::KeyClaim>(message, [&](const wire::KeyClaim& claim) {
    if (peer_ && !leading_ && claim.run != run_ && own_vote_.consent(now, claim.run))
      send_in_session(port_, from, {}, wire::write(wire::KeyConsent{claim.run, claim.stamp}).view());
  });
  wire::dispatch<wire::KeyConsent>(message, [&](const wire::KeyConsent& consent) {
    const bool has_vote = consent.voter == kRoot || std::ranges::count(voters_, consent.voter) > 0;
    if (!has_vote || consent.run != run_ || began_at_ + consent.stamp > now) return;
    Instant& newest = consents_.try_emplace(consent.voter, kLongAgo).first->second;
    newest = std::max(newest, began_at_ + consent.stamp);
  });
}

bool KeyFence::may_publish(Instant now) {
  if (now < limiter_.opens_at()) return false;
  if (!peer_) return true;
  std::erase_if(consents_, [&](const auto& each) { return now - each.second > kConsentLife; });
  if (consents_.contains(kRoot) || 2 * consents_.size() > voters_.size()) return true;
  if (now < next_claim_at_) return false;

  next_claim_at_ = now + kClaimInterval;
  // One that hears nobody could not use the votes, and would keep them from its successor.
  const auto is_heard = [&](const auto& child) { return child->is_responsive(now); };
  if (std::ranges::none_of(children_.list(), is_heard) || !own_vote_.consent(now, run_)) return false;
  const wire::Writer claim =
      wire::write(wire::KeyClaim{run_, now - began_at_, leading_->first, leading_->second});
  send_in_session(port_, *peer_, {}, claim.view());
  for (const auto& child : children_.list()) {
    if (std::ranges::count(voters_, child->attach().relay) > 0 && !consents_.contains(child->attach().relay))
      send_in_session(port_, child->address(), {}, claim.view());
  }
  return false;
}

}  // namespace holdfast
