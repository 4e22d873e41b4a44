#include "service/access/holder_seats.h"

#include <algorithm>

namespace holdfast::inline service {
namespace {

constexpr Duration kShortestRound = 1s;
constexpr Duration kListSpacing = 250ms;
constexpr Duration kSweepPeriod = 10s;

}  // namespace

FullHolders HolderTally::take(Instant now, const HolderSeats& told) {
  const auto has_ended = [&](const Seat& seat) { return seat.ends <= now; };
  if (now - swept_at_ >= kSweepPeriod) {
    swept_at_ = now;
    std::erase_if(seats_, [&](const auto& entry) { return std::ranges::all_of(entry.second, has_ended); });
  }
  FullHolders full;
  for (const auto& [holder, count] : told.counts) {
    std::vector<Seat>& seats = seats_[holder];
    std::erase_if(seats, has_ended);
    std::uint32_t kept = 0;
    for (Seat& seat : seats) {
      if (seat.relay != told.relay) continue;
      seat.ends = kept < count ? now + told.lasts : now;
      kept = std::min(kept + 1, count);
    }
    std::erase_if(seats, has_ended);
    for (; kept < count && seats.size() < told.limit; ++kept) seats.push_back({told.relay, now + told.lasts});
    if (seats.size() >= told.limit) full.counts.push_back({holder, kept});
  }
  return full;
}

std::optional<HolderSeats> HolderRoll::next_list(Instant now, RelayId relay, std::uint32_t limit,
                                                 const Seated& seated) {
  if (untold_.empty() && now >= next_round_) {
    next_round_ = now + kShortestRound;
    for (const auto& entry : seated) barred_until_.try_emplace(entry.first, kLongAgo);
    for (const auto& entry : barred_until_) untold_.push_back(entry.first);
    // A list may be lost, and the next round may be longer.
    lasts_ = 3 * (kShortestRound + kListSpacing * static_cast<int>(untold_.size() / kHoldersPerList));
  }
  if (untold_.empty()) return std::nullopt;
  HolderSeats list{.relay = relay, .limit = limit, .lasts = lasts_};
  for (; !untold_.empty() && list.counts.size() < kHoldersPerList; untold_.pop_back()) {
    const HolderTag holder = untold_.back();
    const auto found = seated.find(holder);
    list.counts.push_back(
        {holder, found == seated.end() ? 0 : static_cast<std::uint32_t>(found->second.size())});
    if (found == seated.end() && barred_until_[holder] <= now) barred_until_.erase(holder);
  }
  return list;
}

std::vector<ConnectionId> HolderRoll::take(Instant now, const FullHolders& full, const Seated& seated) {
  std::vector<ConnectionId> surplus;
  for (const auto& [holder, kept] : full.counts) {
    const auto told = barred_until_.find(holder);
    if (told == barred_until_.end()) continue;
    const auto found = seated.find(holder);
    const bool has_surplus = found != seated.end() && found->second.size() > kept;
    if (has_surplus) surplus.insert(surplus.end(), found->second.begin() + kept, found->second.end());
    if (has_surplus || told->second > now) told->second = now + lasts_;
  }
  return surplus;
}

std::vector<HolderTag> HolderRoll::barred(Instant now) const {
  std::vector<HolderTag> holders;
  for (const auto& [holder, until] : barred_until_) {
    if (until > now) holders.push_back(holder);
  }
  return holders;
}

}  // namespace holdfast::inline service
