#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "base/time.h"

// Terms that the parts of a connection share.
namespace holdfast::quic {

// What an IPv6 path of 1,280 bytes carries.
inline constexpr std::size_t kMaxPacketBytes = 1232;
inline constexpr std::size_t kMaxReceivedBytes = 1500;
inline constexpr std::size_t kServerIdBytes = 8;
inline constexpr std::uint8_t kLongHeaderBit = 0x80;

inline constexpr Duration kServerMaxAckDelay = 50ms;
inline constexpr Duration kIdleTimeout = 30s;

inline constexpr std::int64_t kRequestStream = 0;
// Names the session at the start of each datagram: its stream's id over four.
inline constexpr std::uint8_t kSessionPrefix = 0;

inline constexpr std::uint64_t kHttpNoError = 0x100;
inline constexpr std::uint64_t kHttpProtocolError = 0x101;

using PacketBuffer = std::array<std::uint8_t, kMaxPacketBytes>;
using ReceiveBuffer = std::array<std::uint8_t, kMaxReceivedBytes>;

}  // namespace holdfast::quic
