#pragma once

#include <cstdint>

namespace holdfast::inline service {

// How many times as slow as a server of today this host serves viewers on that many threads. It seals packets
// and sends them to itself over loopback, for a few hundredths of a second.
double rehearse_slowness(std::uint32_t threads);

}  // namespace holdfast::inline service
