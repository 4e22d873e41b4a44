#include "service/access/holder_seats.h"

#include <algorithm>
#include <set>
#include <utility>

namespace holdfast::inline service {
namespace {

constexpr Duration kShortestRound = 1s;
constexpr Duration kListSpacing = 250ms;
constexpr Duration kSweepPeriod = 10s;
constexpr Duration kLongestChangeOfRelay = 15s;
constexpr Duration kDoubtedFor = 1min;

}  // namespace

void HolderTally::Holder::set_seats(Instant now, const HolderSeats& told, DeviceTag device,
                                    std::uint32_t count) {
  for (Seat& seat : seats) {
    if (seat.relay != told.relay || seat.device != device || seat.ends <= now) continue;
    seat.told_at = now;
    seat.ends = count > 0 ? now + told.lasts : now;
    count -= std::min(count, 1U);
  }
  std::erase_if(seats, [now](const Seat& seat) { return seat.ends <= now; });
  const Instant free_until = now < doubted_until ? kLongAgo : now + kLongestChangeOfRelay;
  seats.insert(seats.end(), std::min(count, told.limit + kConnectionsPerDevice),
               {told.relay, device, free_until, now, now + told.lasts});
}

std::uint32_t HolderTally::Holder::trim(Instant now, const HolderSeats& told, DeviceTag device) {
  std::map<DeviceTag, std::vector<const Seat*>> kept;
  for (const Seat& seat : seats) {
    if (kept.size() < told.limit) kept.try_emplace(seat.device);
  }
  // The seat that a device had at a dead relay is not told of again, and so never makes the next one count.
  const auto is_free = [](const Seat& seat, const std::vector<const Seat*>& older) {
    const auto is_rival = [&](const Seat* other) { return other->told_at >= seat.free_until; };
    return std::ranges::none_of(older, is_rival) && older.size() < kConnectionsPerDevice;
  };
  std::size_t devices = kept.size();
  std::uint32_t left = 0;
  for (Seat& seat : seats) {
    const bool is_here = seat.relay == told.relay && seat.device == device;
    const auto own = kept.find(seat.device);
    const bool stays = own != kept.end() && (is_free(seat, own->second) || ++devices <= told.limit);
    if (stays) own->second.push_back(&seat);
    if (is_here && stays) ++left;
    if (!is_here || stays) continue;
    seat.ends = now;
    if (now >= seat.free_until && now >= doubted_until) doubted_until = now + kDoubtedFor;
  }
  std::erase_if(seats, [now](const Seat& seat) { return seat.ends <= now; });
  return left;
}

FullHolders HolderTally::take(Instant now, const HolderSeats& told) {
  if (now - swept_at_ >= kSweepPeriod) {
    swept_at_ = now;
    std::erase_if(holders_, [now](const auto& entry) {
      return std::ranges::all_of(entry.second.seats, [now](const Seat& seat) { return seat.ends <= now; });
    });
  }
  FullHolders full;
  for (const auto& [device, count] : told.counts) {
    Holder& holder = holders_[device.holder];
    // For a device with none, it tries whether one would stay.
    const std::uint32_t wanted = std::max(count, 1U);
    holder.set_seats(now, told, device.tag, wanted);
    const std::uint32_t left = holder.trim(now, told, device.tag);
    if (count == 0) holder.set_seats(now, told, device.tag, 0);
    if (left == wanted) continue;
    std::set<DeviceTag> others;
    for (const Seat& seat : holder.seats) {
      if (seat.device != device.tag && others.size() < kMostDevicesNamed) others.insert(seat.device);
    }
    full.counts.push_back({{device, left}, {others.begin(), others.end()}});
  }
  return full;
}

std::optional<HolderSeats> HolderRoll::next_list(Instant now, RelayId relay, std::uint32_t max_devices,
                                                 const Seated& seated) {
  for (const auto& entry : seated) {
    if (told_.try_emplace(entry.first).second) newcomers_.push_back(entry.first);
  }
  if (untold_.empty() && now >= next_round_) {
    next_round_ = now + kShortestRound;
    for (const auto& [device, told] : told_) {
      if (!told.is_new) untold_.push_back(device);
    }
  }
  // A list may be lost, and the next round may be longer.
  lasts_ = 3 * (kShortestRound + kListSpacing * static_cast<int>(told_.size() / kDevicesPerList));
  // A round may be long, and a student who has closed one tab may open the next at once.
  for (auto& [device, told] : told_) {
    if (!seated.contains(device) && std::exchange(told.had_seats, false)) untold_.push_back(device);
  }
  // While a whole class comes, those who may be over the limit go ahead of it.
  std::ranges::stable_partition(newcomers_, [this](const HoldersDevice& device) {
    const auto second = std::next(told_.lower_bound({device.holder}));
    return second != told_.end() && second->first.holder == device.holder;
  });
  // Those that an encoder hears of first stay, so newcomers wait for no round. They leave it half of the
  // list.
  const std::size_t room = kDevicesPerList - std::min(untold_.size(), kDevicesPerList / 2);
  const auto last = newcomers_.begin() + static_cast<std::ptrdiff_t>(std::min(room, newcomers_.size()));
  untold_.insert(untold_.end() - static_cast<std::ptrdiff_t>(kDevicesPerList - room),
                 std::make_reverse_iterator(last), newcomers_.rend());
  newcomers_.erase(newcomers_.begin(), last);
  if (untold_.empty()) return std::nullopt;
  HolderSeats list{.relay = relay, .limit = max_devices, .lasts = lasts_};
  for (; !untold_.empty() && list.counts.size() < kDevicesPerList; untold_.pop_back()) {
    const HoldersDevice device = untold_.back();
    const auto found = seated.find(device);
    const bool has_seats = told_[device].had_seats = found != seated.end();
    told_[device].is_new = false;
    list.counts.push_back({device, has_seats ? static_cast<std::uint32_t>(found->second.size()) : 0});
    if (!has_seats && told_[device].barred_until <= now) told_.erase(device);
  }
  return list;
}

std::vector<ConnectionId> HolderRoll::take(Instant now, const FullHolders& full, const Seated& seated) {
  std::vector<ConnectionId> surplus;
  for (const auto& [kept, others] : full.counts) {
    const auto told = told_.find(kept.device);
    if (told == told_.end()) continue;
    const auto found = seated.find(kept.device);
    const bool has_surplus = found != seated.end() && found->second.size() > kept.seats;
    if (has_surplus) surplus.insert(surplus.end(), found->second.begin() + kept.seats, found->second.end());
    if (has_surplus || told->second.barred_until > now) told->second.barred_until = now + lasts_;
    told->second.others = others;
  }
  return surplus;
}

HolderRoll::Barred HolderRoll::barred(Instant now) const {
  Barred holders;
  for (const auto& [device, told] : told_) {
    if (told.barred_until > now) holders[device.holder] = told.others;
  }
  return holders;
}

}  // namespace holdfast::inline service
