#pragma once

#include <cstdint>
#include <type_traits>

namespace holdfast {

// One run of the encoder, drawn at random when it starts. Zero is "none".
enum class Epoch : std::uint64_t {};
// The number of a capture within its epoch, from 1. Skipped captures leave holes. Zero is "none".
enum class FrameId : std::uint64_t {};
// One life of a viewer: a reloaded page is a new viewer.
enum class ViewerId : std::uint64_t {};
enum class RelayId : std::uint32_t {};
// One unbroken attachment of a relay to its parent, drawn at random by the parent. Zero is "none".
enum class SessionId : std::uint64_t {};
// One viewer connection, as named by whoever opened or accepted it. Never reused.
enum class ConnectionId : std::uint64_t {};

// Stands for the encoder where a parent is named.
inline constexpr RelayId kRoot{0xffffffff};

template <typename Id>
constexpr auto raw(Id id) {
  return static_cast<std::underlying_type_t<Id>>(id);
}

}  // namespace holdfast
