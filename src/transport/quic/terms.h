#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>

#include "core/base/time.h"

// Terms that the parts of a connection share.
namespace holdfast::inline transport::quic {

// What an IPv6 path of 1,280 bytes carries.
inline constexpr std::size_t kMaxPacketBytes = 1232;
// What every path must carry.
inline constexpr std::size_t kMinPathBytes = 1200;
inline constexpr std::size_t kMaxReceivedBytes = 1500;
inline constexpr std::size_t kServerIdBytes = 8;
inline constexpr std::size_t kMaxIdBytes = 20;
inline constexpr std::uint8_t kLongHeaderBit = 0x80;
inline constexpr std::uint8_t kFixedBit = 0x40;

inline constexpr Duration kServerMaxAckDelay = 80ms;
inline constexpr Duration kIdleTimeout = 30s;
// As in Chromium.
inline constexpr Duration kKeepAlive = kIdleTimeout / 2;
inline constexpr std::uint32_t kClientPacketsPerAck = 10;

// The only request stream that a client is offered.
inline constexpr std::int64_t kRequestStream = 0;
inline constexpr std::uint64_t kMaxOneWayStreams = 8;
// Names the session at the start of each datagram: its stream's id over four.
inline constexpr std::uint8_t kSessionPrefix = 0;
// The type and that prefix, of a datagram that ends its packet.
inline constexpr std::size_t kDatagramOverhead = 2;

inline constexpr std::uint64_t kHttpNoError = 0x100;
inline constexpr std::uint64_t kHttpProtocolError = 0x101;
inline constexpr std::uint64_t kHttpVersionFallback = 0x110;

// From a client's transport parameters.
struct PeerLimits {
  std::size_t packet_bytes = kMaxPacketBytes;
  std::size_t datagram_frame_bytes = kMaxPacketBytes;
  Duration idle_timeout = kIdleTimeout;
};

// A connection id of ours, as a number.
inline std::uint64_t route_key(const std::uint8_t* id) {
  std::uint64_t key = 0;
  static_assert(sizeof(key) == kServerIdBytes);
  std::memcpy(&key, id, sizeof(key));
  return key;
}

using PacketBuffer = std::array<std::uint8_t, kMaxPacketBytes>;
using ReceiveBuffer = std::array<std::uint8_t, kMaxReceivedBytes>;

}  // namespace holdfast::inline transport::quic
