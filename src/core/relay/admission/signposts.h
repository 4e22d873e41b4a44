#pragma once

#include <optional>

#include "core/base/random.h"
#include "core/fleet/fleet_map.h"

namespace holdfast::inline core {

// Chooses which of the map's other relays a viewer is told of.
class Signposts {
 public:
  // Of a row: `free_seats` for one who was watching, and `open_seats` for a newcomer.
  using Seats = std::uint32_t wire::MapRow::*;

  Signposts(const FleetMap& map, RelayId self, Random random) : map_(map), self_(self), random_(random) {}

  // Each is drawn in proportion to its seats, so that a crowd spreads out. Near ones come first. The last is
  // in another site, in case the whole of this one fails.
  std::vector<wire::Offer> to_room(std::size_t count, Seats seats = &wire::MapRow::free_seats);
  // For when it cannot tell which are running.
  std::vector<wire::Offer> blindly(std::size_t count);
  // Spares for a seated viewer. One that is away from home is shown the way back.
  std::vector<wire::Offer> to_spares(std::uint16_t home_site);
  // The next part of the whole map, with no word on seats, for a viewer that has been told `told` relays.
  // It is empty once that viewer has had each of them twice.
  [[nodiscard]] std::vector<wire::Offer> sheet(ViewerId viewer, std::size_t& told) const;

 private:
  std::vector<const wire::MapRow*> with_room(Seats seats);
  wire::Offer draw(std::vector<const wire::MapRow*>& rows, Seats seats);

  const FleetMap& map_;
  RelayId self_;
  Random random_;
};

}  // namespace holdfast::inline core
