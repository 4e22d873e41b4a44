#pragma once

#include "control/steering/room.h"

// All that the control service decides, as pure functions.
namespace holdfast::inline control {

// A silent relay stays in its plans for so long. By then one that only restarted is back.
inline constexpr Duration kHostGoneAfter = 30s;
inline constexpr std::size_t kReserveRelays = 2;
inline constexpr Duration kSteeringRound = 200ms;

struct Steered {
  Bulletin bulletin;                        // of the next revision, if anything has changed
  std::map<LectureId, std::string> faults;  // a sentence for each open lecture that lacks a host
};

// `bookings` has at least those of the open lectures, all that overlap one which may open now, and all that
// the bulletin should list as closed.
Steered steer(sys_seconds now, const Bulletin& last, const HeardHosts& hosts,
              std::span<const BookedLecture> bookings, const LeastRates& least = {});

}  // namespace holdfast::inline control
