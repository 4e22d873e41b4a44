#pragma once

#include <set>

#include "control/steering/host_roll.h"

namespace holdfast::inline control {

inline constexpr std::size_t kKeepers = 2;

// Whether it is in service, and would outlast the loss of `machine`. It may be down just now.
bool could_keep_elsewhere(const HeardHost& host, const std::string& machine);

// Hosts on other machines than control's and each other's go first. Then those that have a copy, and relays
// last, since strangers reach those.
std::set<HostId> choose_keepers(const HeardHosts& hosts, const std::string& machine,
                                const std::set<HostId>& present, const std::set<HostId>& failing);

}  // namespace holdfast::inline control
