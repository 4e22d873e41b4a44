#pragma once

#include <cstdint>

namespace holdfast::inline core {

// Whether a lecture is to be recorded, and if so whether any recorder keeps it. Only a campus knows that.
enum class RecordingState : std::uint8_t { kOff, kKept, kUnkept, kUnknown };

}  // namespace holdfast::inline core
