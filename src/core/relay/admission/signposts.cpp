#include "core/relay/admission/signposts.h"

#include <algorithm>

#include "core/fleet/timing.h"

namespace holdfast::inline core {
namespace {

using wire::MapRow;

// Steps of a large prime visit each row once, and neighbours, which share a site, far apart.
constexpr std::size_t kStride = 16'411;

wire::Offer offer_of(const wire::MapCard& card, std::uint32_t seats) {
  return {card.relay, seats, card.contact, {card.site}};
}

}  // namespace

// Starved relays are offered only if all are, since the fault is then the encoder's.
std::vector<const MapRow*> Signposts::with_room(Seats seats) {
  const std::span<const MapRow> rows = map_.rows();
  std::vector<const MapRow*> found;
  const std::size_t first = random_.next() >> 32;
  for (std::size_t step = 0; step < rows.size() && found.size() < wire::kRelaysOfAViewer; ++step) {
    const MapRow& row = rows[(first + step * kStride) % rows.size()];
    if (row.*seats > 0 && row.relay != self_ && map_.find(row.relay) != nullptr) found.push_back(&row);
  }
  if (!std::ranges::all_of(found, &MapRow::is_starved))
    std::erase_if(found, [](const MapRow* row) { return row->is_starved; });
  if (!std::ranges::all_of(found, &MapRow::has_long_key_line))
    std::erase_if(found, [](const MapRow* row) { return row->has_long_key_line; });
  return found;
}

wire::Offer Signposts::draw(std::vector<const MapRow*>& rows, Seats seats) {
  std::uint64_t total = 0;
  for (const MapRow* row : rows) total += row->*seats;
  auto at = rows.begin();
  for (std::uint64_t seat = random_.below(total); seat >= (*at)->*seats; ++at) seat -= (*at)->*seats;
  const MapRow& drawn = **at;
  rows.erase(at);
  return offer_of(map_.find(drawn.relay)->card, drawn.*seats);
}

std::vector<wire::Offer> Signposts::to_room(std::size_t count, Seats seats) {
  const wire::Location here = map_.here();
  const auto is_elsewhere = [&](const MapRow* row) { return map_.find(row->relay)->card.site != here.site; };
  std::vector<const MapRow*> near;
  std::vector<const MapRow*> far;
  for (const MapRow* row : with_room(seats)) {
    const bool is_near = row->from_root_ms * 1ms + here.from_root <= kNearDetour || !is_elsewhere(row);
    (is_near ? near : far).push_back(row);
  }
  std::vector<wire::Offer> offers;
  while (offers.size() < count && !(near.empty() && far.empty())) {
    if (offers.size() + 1 == count) {
      std::ranges::copy_if(near, std::back_inserter(far), is_elsewhere);
      if (!far.empty()) near.clear();
    }
    offers.push_back(draw(near.empty() ? far : near, seats));
  }
  return offers;
}

std::vector<wire::Offer> Signposts::blindly(std::size_t count) {
  const std::span<const FleetMap::Known> known = map_.known();
  std::vector<wire::Offer> offers;
  const std::size_t first = random_.next() >> 32;
  for (std::size_t step = 0; step < known.size() && offers.size() < count; ++step) {
    const FleetMap::Known& each = known[(first + step * kStride) % known.size()];
    if (each.card.relay != self_ && each.may_serve) offers.push_back(offer_of(each.card, 0));
  }
  return offers;
}

std::vector<wire::Offer> Signposts::to_spares(std::uint16_t home_site) {
  constexpr Seats kFree = &MapRow::free_seats;
  std::vector<wire::Offer> offers = to_room(wire::kMaxOffers - 1);
  if (home_site != map_.here().site && offers.size() > 1) {
    std::vector<const MapRow*> home = with_room(kFree);
    std::erase_if(home, [&](const MapRow* row) { return map_.find(row->relay)->card.site != home_site; });
    if (!home.empty()) offers[1] = draw(home, kFree);
  }
  // In a full fleet it should still know of others from the start.
  for (wire::Offer& other : blindly(wire::kMaxOffers - 1 - offers.size())) {
    if (std::ranges::count(offers, other.relay, &wire::Offer::relay) == 0) offers.push_back(std::move(other));
  }
  if (const FleetMap::Known* own = map_.find(self_)) offers.push_back(offer_of(own->card, 0));
  return offers;
}

std::vector<wire::Offer> Signposts::sheet(ViewerId viewer, std::size_t& told) const {
  const std::span<const FleetMap::Known> known = map_.known();
  const std::size_t each_round = std::min(known.size(), wire::kRelaysOfAViewer);
  const std::size_t first = Random(raw(viewer)).next() >> 32;
  std::vector<wire::Offer> offers;
  while (told < 2 * each_round && offers.size() < wire::kMaxOffers) {
    const FleetMap::Known& each = known[(first + told++ % each_round * kStride) % known.size()];
    if (each.card.relay != self_ && each.may_serve) offers.push_back(offer_of(each.card, 0));
  }
  return offers;
}

}  // namespace holdfast::inline core
