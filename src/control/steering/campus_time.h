#pragma once

#include "control/steering/host_roll.h"

namespace holdfast::inline control {

// The time by which control decides everything: that on which most machines agree, however many processes
// each runs. If they do not, it is the earlier of their median and its own, since an end cannot be taken
// back.
// For that reason too, clocks that it has seen leap forward take it no further than its own.
std::chrono::sys_time<Duration> campus_clock(std::chrono::sys_time<Duration> own, const HeardHosts& hosts,
                                             const std::string& own_machine);
// The same in whole seconds.
sys_seconds campus_time(std::chrono::sys_time<Duration> own, const HeardHosts& hosts,
                        const std::string& own_machine = "");
// Whether most machines in service have that time, counting those that are not heard.
bool do_most_machines_have(std::chrono::sys_time<Duration> time, std::chrono::sys_time<Duration> own,
                           const HeardHosts& hosts, const std::string& own_machine);

}  // namespace holdfast::inline control
