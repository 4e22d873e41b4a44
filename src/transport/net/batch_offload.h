#pragma once

#include <optional>
#include <string>

namespace holdfast::inline transport {

// As ethtool names it.
inline constexpr const char* kBatchOffload = "tx-udp-segmentation";

// Who cuts a batch of UDP packets apart.
enum class BatchOffload : unsigned char { kOn, kOff, kImpossible };

// Nothing if there is no such interface, or the kernel will not say.
std::optional<BatchOffload> batch_offload_of(const std::string& interface);

}  // namespace holdfast::inline transport
