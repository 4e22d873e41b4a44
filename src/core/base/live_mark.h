#pragma once

#include <cstdint>

#include "core/base/time.h"

namespace holdfast::inline core {

// Where an encoder is in a pipe or a live playlist.
struct LiveMark {
  std::uint32_t print = 0;  // the CRC-32 of one of its packets, or zero for none
  Duration age{};           // since that was played
};

}  // namespace holdfast::inline core
