#pragma once

#include <algorithm>

#include "core/base/load.h"
#include "core/base/saturating.h"
#include "core/base/time.h"

namespace holdfast::inline core {

// A lost relay's viewers all need a key, which has only the room that frames leave on a relay's link. The
// relay that takes most of them has the most keys and the least room. So those at the end of a long line move
// to a shorter one, until all end together. journal/keys-of-a-crowd.md has the runs.
struct KeyRoom {
  // The time in which a key is reckoned in seats.
  static constexpr Duration kSending = 2s;

  // For Load::overdrawn.
  [[nodiscard]] std::uint32_t overdrawn() const {
    return keys == 0 ? 0 : minus_or_zero(seated, seats) + static_cast<std::uint32_t>(key_seats * keys);
  }

  // How many more it can take, and end its line about when the fleet could.
  [[nodiscard]] double spare(const Load& fleet) const {
    const double fleet_seats = (fleet.members + fleet.guests) * seated_per_own + fleet.free_seats;
    const double fleet_room = std::max(fleet.free_seats + unused * fleet_seats, 1.0);
    const double sendings = std::max(fleet.overdrawn / fleet_room + kWavering, kShortLine);
    const double room = (1 + unused) * seats - static_cast<double>(seated);
    return (sendings * room - key_seats * keys) / (sendings + key_seats);
  }

  [[nodiscard]] std::uint32_t to_move(const Load& fleet) const {
    return static_cast<std::uint32_t>(std::clamp<double>(0.5 - spare(fleet), 0, movable));
  }

  // Of a host whose link limits its seats.
  std::size_t seated = 0;
  std::uint32_t seats = 0;
  double seated_per_own = 1;  // in all its lectures, for each of this one's
  double keys = 0;            // still to be sent
  std::uint32_t movable = 0;  // of those who owe them
  double key_seats = 0;       // what one key takes during kSending
  double unused = 0;          // the part of a seat that frames leave

 private:
  // Of kSending. The fleet's figures are a report old, and count those who are moving twice.
  static constexpr double kWavering = 0.03;
  // Of kSending too. One that is no longer ends before a viewer has moved and been sent its key.
  static constexpr double kShortLine = 0.75;
};

}  // namespace holdfast::inline core
