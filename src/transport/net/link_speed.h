#pragma once

#include <filesystem>

namespace holdfast::inline transport {

inline constexpr double kDefaultEgressMbps = 1000;

// Empty if there is none.
std::string interface_of_default_route(const std::filesystem::path& routes = "/proc/self/net/route");

// What a host's link is taken to carry when nobody has said: 1 Gbit/s, or less if its network card is slower.
// That is the card with the default route, or the fastest if no card has it, as under a bond. A card's own
// speed is no promise, since virtual ones claim any, and the uplink behind a real one may be slower.
double default_egress_mbps(const std::filesystem::path& interfaces = "/sys/class/net",
                           const std::filesystem::path& routes = "/proc/self/net/route");

}  // namespace holdfast::inline transport
