#pragma once

#include "control/steering/host_roll.h"

namespace holdfast::inline control {

// Gives each lecture whose recording has been turned on its take, and has each switch await the encoders.
void note_switches(const Bulletin& last, Bulletin& next);
// The agent of an encoder that could still go by the lecture's former switch, if there is one.
std::optional<HostId> who_lacks_the_switch(const HeardHosts& hosts, const OpenLecture& lecture);
void confirm_switches(const HeardHosts& hosts, std::map<LectureId, OpenLecture>& lectures);

// A later generation has its slot. The last report of a dead host stays.
bool is_unseated(const HeardHosts& hosts, const EncoderReport& old);

}  // namespace holdfast::inline control
