#pragma once

#include "core/base/bytes.h"
#include "core/base/source_clock.h"
#include "core/base/terms.h"

namespace holdfast::inline core {

// Packets of sound are numbered by their place on the encoder's clock.
constexpr std::uint32_t sound_number(SourceTime captured) {
  return static_cast<std::uint32_t>(captured / kAudioPacketTime);
}

// What is left over after whole packets. It is never negative.
constexpr Duration within_packet(Duration span) {
  return ((span % kAudioPacketTime) + kAudioPacketTime) % kAudioPacketTime;
}

// Tells apart, in the records, the packets that two encoders gave one number.
std::uint64_t sound_checksum(ByteView opus);

}  // namespace holdfast::inline core
