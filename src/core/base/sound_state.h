#pragma once

#include <cstdint>

namespace holdfast::inline core {

// What an operator is told of a live source's sound. It is unknown for a source that is not live, or
// synthetic.
enum class SoundState : std::uint8_t { kUnknown, kHeard, kSilent, kAbsent };

struct SoundReading {
  static constexpr double kFloorDb = -100;

  SoundState state{};
  std::uint64_t packets = 0;
  double level_db = kFloorDb;  // RMS of the last second, relative to full scale
};

}  // namespace holdfast::inline core
