#pragma once

#include <cstdint>
#include <type_traits>

namespace holdfast::inline core {

// One stream of pictures, drawn at random by the encoder that begins it. Other runs may continue it. Zero is
// "none".
enum class Epoch : std::uint64_t {};
// One spell in which one encoder makes an epoch's frames. A later spell has a higher term.
enum class Term : std::uint32_t {};
// A frame's term, then the number of its capture within the epoch, from 1. So every frame of a later term
// comes after every frame of an earlier one. Skipped captures leave holes. Zero is "none".
enum class FrameId : std::uint64_t {};
// One lecture, from its plan to its end. Never reused. Zero is "none".
enum class LectureId : std::uint64_t {};
// One tab of a browser, drawn at random by the page and kept through its reloads. Zero is "none".
enum class TabKey : std::uint64_t {};
// One life of a viewer: a reloaded page is a new viewer.
enum class ViewerId : std::uint64_t {};
enum class RelayId : std::uint32_t {};
// One unbroken attachment of a relay to its parent, drawn at random by the parent. Zero is "none".
enum class SessionId : std::uint64_t {};
// One viewer connection, as named by whoever opened or accepted it. Never reused.
enum class ConnectionId : std::uint64_t {};

// Shows that the fleet has seated its bearer. A page keeps it through a reload, so `holder` is the first of
// its lives. A proof of zero is "none".
struct SeatPass {
  ViewerId holder{};
  std::uint64_t proof = 0;

  friend bool operator==(const SeatPass&, const SeatPass&) = default;
};

// Stands for the encoder where a parent is named.
inline constexpr RelayId kRoot{0xffffffff};

template <typename Id>
constexpr auto raw(Id id) {
  return static_cast<std::underlying_type_t<Id>>(id);
}

constexpr FrameId frame_id(Term term, std::uint32_t capture) {
  return FrameId{std::uint64_t{raw(term)} << 32 | capture};
}

constexpr Term term_of(FrameId id) {
  return Term{static_cast<std::uint32_t>(raw(id) >> 32)};
}

constexpr std::uint32_t capture_of(FrameId id) {
  return static_cast<std::uint32_t>(raw(id));
}

}  // namespace holdfast::inline core
