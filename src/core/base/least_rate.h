#pragma once

#include <optional>

namespace holdfast::inline core {

// The lowest rate that the AV1 source can be guaranteed at the longest playout delay.
// Control and the config's arithmetic need it, and link no codec.
inline constexpr std::optional<double> kAv1LeastMbps = 0.6;

}  // namespace holdfast::inline core
