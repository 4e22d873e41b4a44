#pragma once

#include <set>
#include <string>
#include <vector>

#include "core/base/ids.h"
#include "core/base/time.h"

// Which relays carry which lecture. All are pure functions.
namespace holdfast::inline control {

// A viewer has a seat at one relay and waits at two, and a key needs most of a lecture's voters.
inline constexpr std::size_t kFewestRelaysOfALecture = 3;

struct RelayOffer {
  RelayId id{};
  std::string site;
  std::uint32_t max_viewers = 0;
  double egress_mbps = 0;
  bool is_draining = false;  // it is taken last
  bool takes_dense = true;
};

struct Booking {
  Duration from{};  // on any clock that all bookings share
  Duration until = Duration::max();
  std::uint32_t seats = 0;
  double max_mbps = 0;
  std::set<std::string> sites;  // of its class
  std::set<RelayId> kept;       // relays that it has already
  bool is_dense = false;        // and `max_mbps` is what its seats are counted at
};

struct Placement {
  std::vector<RelayId> relays;  // sorted
  std::vector<RelayId> voters;  // some of those

  friend bool operator==(const Placement&, const Placement&) = default;
};

// One for each booking. A lecture has a relay at each site of its class, and relays at two sites or more. It
// has enough of them that the loss of one moves little of any other's room, and they are the least booked
// during its time.
std::vector<Placement> place_lectures(const std::vector<RelayOffer>& relays,
                                      const std::vector<Booking>& bookings);

// For a fleet that has only one lecture.
Placement place_everywhere(const std::vector<RelayOffer>& relays);

}  // namespace holdfast::inline control
