#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

#include "core/base/time.h"

namespace holdfast::inline service {

// Good is a claim, and needs evidence as a fault does.
enum class Level : std::uint8_t { kGood, kUnknown, kWarning, kBad };
inline constexpr std::array<std::string_view, 4> kLevelNames{"good", "unknown", "warning", "bad"};

struct Finding {
  std::string_view area;  // "students", "source", "encoder", "relays", "links" or "capacity"
  Level level{};
  std::string text;
};

// Appends a sentence, and raises the level to `level`.
void add(Finding& finding, Level level, const std::string& sentence);

// How long a fault that is over stays on show, since people look after it.
inline constexpr Duration kFaultMemory = 60s;
// How long relays may take to find an encoder that has started or woken.
inline constexpr Duration kSettling = 5s;
// A condition that has lasted this long is no glitch.
inline constexpr Duration kLasting = 3s;
// Joiners are guests for a few seconds, so a crowd of them is no fault until it lasts.
inline constexpr Duration kLastingGuests = 8s;
// One or two viewers say nothing about a server.
inline constexpr std::uint32_t kTellingViewers = 3;

// "1 relay", "2 relays".
std::string count_of(std::uint64_t count, std::string_view noun);
// "0.4 s", "4 s", "3 min", "2 h".
std::string in_words(Duration span);

}  // namespace holdfast::inline service
