#include "core/encoder/leadership/tie_break.h"

#include <algorithm>

namespace holdfast::inline core {

void TieBreak::on_consent(RelayId voter, Instant good_until, std::uint64_t streak) {
  Consent& newest = newest_[voter];
  if (good_until >= newest.good_until) newest = {good_until, streak};
}

void TieBreak::on_bound(RelayId voter) {
  for (auto& [set, streaks] : streaks_at_majority_) streaks.erase(voter);
}

void TieBreak::count(Instant now, const wire::Voters& set) {
  const auto consents = [&](RelayId voter) { return now <= newest_[voter].good_until; };
  if (2 * std::ranges::count_if(set, consents) <= std::ssize(set)) return;
  for (const RelayId voter : set) {
    if (consents(voter)) streaks_at_majority_[set][voter] = newest_[voter].streak;
  }
}

bool TieBreak::is_won(const wire::Voters& set, const std::vector<RelayId>& votes) const {
  const auto counts = [&](RelayId voter) { return is_unbroken(set, voter) && newest_.at(voter).streak != 0; };
  return !set.empty() &&
         2 * std::ranges::count_if(
                 set, [&](RelayId voter) { return std::ranges::count(votes, voter) > 0 && counts(voter); }) >=
             std::ssize(set);
}

bool TieBreak::would_gain(const wire::Voters& set, const std::vector<RelayId>& free_voters) const {
  const auto is_free = [&](RelayId voter) { return std::ranges::count(free_voters, voter) > 0; };
  return set.size() % 2 == 0 && 2 * std::ranges::count_if(set, is_free) > std::ssize(set) &&
         std::ranges::any_of(set, [&](RelayId voter) { return is_free(voter) && !is_unbroken(set, voter); });
}

bool TieBreak::is_unbroken(const wire::Voters& set, RelayId voter) const {
  const auto streaks = streaks_at_majority_.find(set);
  if (streaks == streaks_at_majority_.end()) return false;
  const auto then = streaks->second.find(voter);
  return then != streaks->second.end() && then->second == newest_.at(voter).streak;
}

}  // namespace holdfast::inline core
