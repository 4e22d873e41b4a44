#pragma once

#include <span>

#include "control/bulletin/bulletin.h"

// Which agents run which lecture's encoders. None of it does I/O.
namespace holdfast::inline control {

// Agents are numbered from 1. A slot of this one is vacant.
inline constexpr std::uint32_t kNoAgent = 0;

// Where the encoder of that address listens for its source, by SRT.
constexpr Address source_port_of(Address encoder) {
  ++encoder.port;
  return encoder;
}

struct PoolHost {
  HostReport report;  // its agent's last
  bool is_lost = false;
  bool is_retired = false;
  bool takes_no_plan = false;

  [[nodiscard]] bool drains() const { return is_retired || report.is_draining; }
};

// Gives each lecture two slots, or none if it is refused. Returns, for those that lack an encoder or a
// standby, the reason.
//
// A lecture's two encoders never share a host, and are at two sites if they can be. Each host keeps room for
// the standbys that the loss of any one other would promote, which is spent only when there is no other.
// An encoder stays where it is, unless it is lost or its host drains. Its slot then gets a new generation.
std::map<LectureId, std::string> place_encoders(sys_seconds now, std::span<const PoolHost> hosts,
                                                std::map<LectureId, OpenLecture>& lectures);

// How many may be booked for one time, with the room of the largest host left over. Hosts that are lost or
// draining count, since they will be back.
std::size_t lectures_that_fit(std::span<const PoolHost> hosts);

}  // namespace holdfast::inline control
