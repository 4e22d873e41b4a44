#pragma once

#include <cstddef>
#include <cstdint>

#include "core/base/time.h"

// Terms that the cores share with whatever drives them.
namespace holdfast::inline core {

// Of the messages between a viewer and a relay, and of those between servers. A program speaks each version
// from the oldest on. A new tagged field or type of message needs no new version.
inline constexpr std::uint8_t kProtocolVersion = 4;
inline constexpr std::uint8_t kOldestProtocolVersion = 4;
inline constexpr std::uint8_t kFleetProtocolVersion = 5;
inline constexpr std::uint8_t kOldestFleetProtocolVersion = 5;

// With QUIC's or the fleet's envelope this fits an IPv6 path of 1,280 bytes.
inline constexpr std::size_t kMaxMessageBytes = 1180;
inline constexpr std::size_t kFleetEnvelopeBytes = 33;
inline constexpr std::size_t kMaxContactBytes = 200;
inline constexpr std::size_t kMaxNameBytes = 32;
inline constexpr std::size_t kMaxFrameBytes = std::size_t{8} << 20;

// The stream's cap, unless the operator sets another.
inline constexpr double kDefaultMaxMbps = 8;

// The most delay from capture to display that an operator may ask for.
inline constexpr std::uint32_t kMaxPlayoutMs = 500;

inline constexpr Duration kAudioPacketTime = 20ms;
// Eight fit a message.
inline constexpr std::size_t kMaxOpusBytes = 128;

// From capture to display, unless the operator sets another.
inline constexpr Duration kDefaultPlayout = 240ms;

enum class Carrier : std::uint8_t { kWebTransport, kWebSocket };

enum class CodecId : std::uint8_t { kSynthetic, kAv1 };

enum class SourceState : std::uint8_t { kNotStarted, kLive, kDisconnected, kEnded };

enum class RefusalReason : std::uint8_t {
  kVersion,
  kUnknownStream,
  kSeats,
  kEgress,
  kCpu,
  kUnavailable,
  kNoKey,
  kEnded,
  kElsewhere,  // other relays carry the lecture
};

enum class VisitEnd : std::uint8_t {
  kLeft,
  kClosed,
  kSilent,
  kReplaced,
  kMalformed,
  kFlooded,
  kNoKey,
  kStopped
};

}  // namespace holdfast::inline core
