#include "core/fleet/fleet_map.h"

#include <algorithm>
#include <utility>

#include "core/fleet/timing.h"

namespace holdfast::inline core {
namespace {

using wire::Drain;
using wire::MapRow;

// It bounds the memory of a fleet whose ids keep changing.
constexpr std::size_t kMostRelays = 16'384;

std::uint16_t hash_of(std::string_view text, std::uint16_t hash = 0) {
  for (const unsigned char letter : text) hash = static_cast<std::uint16_t>(hash * 131 + letter);
  return std::max<std::uint16_t>(hash, 1);
}

RelayId id_of(const FleetMap::Known& known) {
  return known.card.relay;
}

}  // namespace

wire::Location locate(std::string_view site, Duration from_root) {
  return {hash_of(site), from_root};
}

std::uint16_t mark_of(const wire::MapCard& card) {
  return hash_of(card.contact, card.site);
}

void paste(const wire::MapPage& page, std::vector<MapRow>& rows, bool keeps_absent) {
  const auto is_within = [&](const MapRow& row) { return row.relay >= page.from && row.relay < page.until; };
  if (!std::ranges::all_of(page.rows, is_within) ||
      std::ranges::adjacent_find(page.rows, std::greater_equal{}, &MapRow::relay) != page.rows.end())
    return;
  const auto first = std::ranges::lower_bound(rows, page.from, {}, &MapRow::relay);
  const auto last = std::find_if_not(first, rows.end(), is_within);
  std::vector<MapRow> now;
  std::ranges::set_union(page.rows, std::ranges::subrange(first, keeps_absent ? last : first),
                         std::back_inserter(now), {}, &MapRow::relay, &MapRow::relay);
  if (rows.size() - (last - first) + now.size() <= kMostRelays)
    rows.insert(rows.erase(first, last), now.begin(), now.end());
}

FleetMap::FleetMap(std::vector<wire::MapCard> listed) {
  std::ranges::sort(listed, {}, &wire::MapCard::relay);
  known_.reserve(listed.size());
  for (wire::MapCard& card : listed) known_.push_back({.card = std::move(card), .may_serve = true});
}

void FleetMap::chart(std::vector<MapRow> rows) {
  std::int64_t room = 0;
  bool is_any_serving = false;
  bool may_gain_room = false;
  for (MapRow& each : rows) {
    const MapRow* before = row(each.relay);
    if (each.drain == Drain::kAsked && before != nullptr && before->drain == Drain::kPermitted)
      each.drain = Drain::kPermitted;
    if (each.drain == Drain::kNone && !each.is_starved) room += each.free_seats;
    if (each.drain > Drain::kAsked) room -= each.seated;
    is_any_serving = is_any_serving || (each.drain == Drain::kNone && !each.is_starved && !each.is_shut);
    may_gain_room =
        may_gain_room || each.drain > Drain::kAsked || (each.drain == Drain::kNone && each.is_starved);
  }
  for (MapRow& each : rows) {
    // In a fleet that is simply short of seats, waiting would only let newcomers take what there are.
    if (each.drain == Drain::kAsked && (room >= each.seated || (is_any_serving && !may_gain_room))) {
      may_gain_room = true;
      each.drain = Drain::kPermitted;
      room -= each.seated;
    }
    if (each.drain > Drain::kAsked) each.free_seats = each.open_seats = 0;
  }
  rows_ = std::move(rows);
}

void FleetMap::read(Instant now, SessionId session, const wire::MapPage& page) {
  if (page.until == RelayId{}) return;
  if (std::exchange(session_, session) != session) session_since_ = now;
  // A root that has only just begun has not heard every relay yet.
  const bool has_settled = now - session_since_ >= kCutOffAfter;
  paste(page, rows_, !has_settled);
  read_at_ = now;
  is_whole_ = is_whole_ || (has_settled && page.until == kRoot);
  for (const MapRow& each : page.rows) {
    const auto at = std::ranges::lower_bound(known_, each.relay, {}, id_of);
    if (at != known_.end() && id_of(*at) == each.relay)
      at->may_serve = !each.is_shut && (at->may_serve || !each.is_starved);
  }
}

void FleetMap::add(const wire::MapCard& card) {
  const auto at = std::ranges::lower_bound(known_, card.relay, {}, id_of);
  if (at != known_.end() && id_of(*at) == card.relay) {
    *at = {card, mark_of(card), at->may_serve};
    return;
  }
  known_.insert(at, {card, mark_of(card)});
  if (known_.size() > kMostRelays)
    std::erase_if(known_, [&](const Known& each) { return row(id_of(each)) == nullptr; });
}

const MapRow* FleetMap::row(RelayId relay) const {
  const auto at = std::ranges::lower_bound(rows_, relay, {}, &MapRow::relay);
  return at != rows_.end() && at->relay == relay ? &*at : nullptr;
}

const FleetMap::Known* FleetMap::find(RelayId relay) const {
  const auto at = std::ranges::lower_bound(known_, relay, {}, id_of);
  return at != known_.end() && id_of(*at) == relay ? &*at : nullptr;
}

bool FleetMap::has_card(const MapRow& row) const {
  const Known* known = find(row.relay);
  return known != nullptr && known->mark == row.card;
}

bool FleetMap::is_fresh(Instant now) const {
  return is_whole_ && now - read_at_ < kCutOffAfter;
}

}  // namespace holdfast::inline core
