#pragma once

#include "control/steering/host_roll.h"

namespace holdfast::inline control {

// Brings a lecture's voters one step nearer to `wanted`, if one of them is lost or retired. Keys go on in
// every step, so control may stop after any.
void steer_voters(std::uint64_t revision, const HeardHosts& hosts, wire::Voters wanted, OpenLecture& lecture);

// Remembers each agent that may still run an encoder which the lecture has given up, and when one was alone.
void note_agents(const HeardHosts& hosts, const OpenLecture& before, OpenLecture& lecture);

}  // namespace holdfast::inline control
