#include "relay/claims.h"

#include <algorithm>

#include "base/saturating.h"

namespace holdfast {
namespace {

// Long enough to dial again, or for several hellos of a viewer that waits to be lost.
constexpr Duration kClaimLife = 5s;
constexpr std::size_t kMaxClaims = 32'768;
constexpr Duration kDeafAfter = 1s;
// The root needs this long to hear from all the relays, and to miss one that has gone.
constexpr Duration kFleetGathers = 500ms;
constexpr Duration kFirstMoments = 2s;
constexpr Duration kBetweenReturns = 1s;

}  // namespace

void Claims::add(ViewerId holder, Claim claim) {
  if (named_.size() < kMaxClaims || named_.contains(holder)) named_[holder] = claim;
}

void Claims::on_waiting(Instant now, ViewerId holder, ConnectionId connection) {
  add(holder, {now, kClaimLife, connection});
}

void Claims::on_hung_up(ViewerId holder, ConnectionId connection) {
  const auto claim = named_.find(holder);
  if (claim != named_.end() && claim->second.connection == connection) named_.erase(claim);
}

void Claims::on_vanished(Instant now, ViewerId holder, Duration used) {
  add(holder, {now, std::min(used, kClaimLife)});
}

void Claims::on_admitted(Instant now, ViewerId holder, bool was_watching) {
  if (was_watching && (is_blind_ || is_counting_returns(now))) returned_at_ = now;
  if (was_watching) {
    remove(holder);
  } else {
    ++newcomers_admitted_;
  }
}

void Claims::review(Instant now, const wire::Bulletin* bulletin) {
  if (!started_at_) started_at_ = heard_at_ = informed_at_ = now;
  watch_fleet(now, bulletin);

  // While it hears no viewer at all the fault may be its own, and claims do not age.
  if (now - heard_at_ > kDeafAfter && now - heard_at_ < kLongestFault) deaf_at_ = now;
  const auto has_lapsed = [&](const Claim& claim) {
    return now - std::max(claim.renewed_at, deaf_at_) > claim.life;
  };
  boost::unordered::erase_if(named_, [&](const auto& claim) { return has_lapsed(claim.second); });
  if (bulletin != nullptr && has_lapsed({back_since_, kClaimLife})) expected_ = 0;
}

void Claims::watch_fleet(Instant now, const wire::Bulletin* bulletin) {
  if (bulletin == nullptr) {
    is_blind_ = now - informed_at_ < kLongestFault;
    back_since_ = kNever;
    newcomers_admitted_ = 0;
    return;
  }
  informed_at_ = now;
  if (!knows_audience_) knows_audience_ = bulletin->recent_audience > 0;
  if (!is_blind_ && !is_counting_returns(now)) knows_audience_ = true;
  back_since_ = std::min(back_since_, now);
  const bool is_gathering = now - back_since_ < kFleetGathers;
  if (is_gathering) expected_ = bulletin->recent_audience;
  const bool is_empty_house =
      expected_ == 0 && std::max(now - *started_at_, bulletin->source_now) < kFirstMoments;
  is_blind_ = is_gathering && !is_empty_house && (is_blind_ || back_since_ == now);
}

bool Claims::is_counting_returns(Instant now) const {
  const bool is_young = now - started_at_.value_or(now) < kLongestFault;
  return is_young && !knows_audience_.value_or(false) && now - returned_at_ < kBetweenReturns;
}

// The fleet's count is a moment old, and so may lack those that are seated here.
std::uint32_t Claims::missing(const Load& fleet, std::size_t seated) const {
  const std::size_t present = std::max<std::size_t>(fleet.members + fleet.guests, seated);
  return minus_or_zero(expected_, minus_or_zero(present, newcomers_admitted_));
}

}  // namespace holdfast
