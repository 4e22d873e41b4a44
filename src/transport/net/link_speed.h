#pragma once

#include <filesystem>

namespace holdfast::inline transport {

inline constexpr double kDefaultEgressMbps = 1000;

// What a host's link is taken to carry when nobody has said: 1 Gbit/s, or less if a network card is slower. A
// card's own speed is no promise, since virtual ones claim any, and the uplink behind a real one may be
// slower.
double default_egress_mbps(const std::filesystem::path& interfaces = "/sys/class/net");

}  // namespace holdfast::inline transport
