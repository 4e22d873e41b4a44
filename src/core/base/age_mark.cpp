#include "core/base/age_mark.h"

#include <algorithm>
#include <array>
#include <bit>
#include <optional>

namespace holdfast::inline core {
namespace {

constexpr Duration kStep = 100ms;
constexpr std::uint16_t kMostSteps = UINT16_MAX;
constexpr Duration kAnyAge = std::chrono::years(1);
using Steps = std::array<std::uint16_t, 2>;
using Figures = std::array<std::uint8_t, sizeof(Steps)>;

// A padding OBU, its size and a letter. The figures and AV1's trailing bit follow.
constexpr std::array<std::uint8_t, 3> kPaddingObu{0x7a, 6, 'H'};
constexpr std::uint8_t kTrailingBit = 0x80;
// After a first byte with code 3: one frame with padding, and that padding's size.
constexpr std::uint8_t kOpusCode = 3;
constexpr std::array<std::uint8_t, 2> kPaddedOpus{0x41, 5};
// Opus 1.5 reads padding as extensions. These begin one for experiments, which takes the rest.
constexpr std::uint8_t kAgeExtension = 121 << 1;
constexpr std::uint8_t kTakeExtension = 122 << 1;
constexpr Figures kOffTheRecord{0, 0, 0xff, 0xff};

Figures write_figures(Instant captured, const Made& made) {
  const auto steps = [](Duration age) {
    return static_cast<std::uint16_t>(std::clamp<std::int64_t>(age / kStep, 0, kMostSteps));
  };
  return std::bit_cast<Figures>(
      Steps{steps(captured - made.latest), steps(captured - made.earliest + kStep - 1us)});
}

Figures figures_at(ByteView bytes) {
  Figures figures{};
  std::ranges::copy(bytes.first(figures.size()), figures.begin());
  return figures;
}

Age read_age(const Figures& figures) {
  const auto [least, most] = std::bit_cast<Steps>(figures);
  return {least * kStep, most == kMostSteps ? kAnyAge : most * kStep};
}

// Past the temporal delimiter, and a key's sequence header.
std::size_t place_of_mark(ByteView av1) {
  std::size_t at = 0;
  for (const int type : {2, 1}) {
    if (at + 3 > av1.size() || av1[at] >> 3 != type) break;
    const std::size_t size_at = at + ((av1[at] & 4) != 0 ? 2 : 1);
    if (size_at + 1 + av1[size_at] > av1.size()) break;
    at = size_at + 1 + av1[size_at];
  }
  return at;
}

std::optional<Figures> figures_of_sound(ByteView opus, std::uint8_t extension) {
  const bool is_marked = opus.size() > kSoundMarkBytes && (opus[0] & kOpusCode) == kOpusCode &&
                         std::ranges::equal(opus.subspan(1, kPaddedOpus.size()), kPaddedOpus) &&
                         opus.last(sizeof(Figures) + 1)[0] == extension;
  return is_marked ? std::optional(figures_at(opus.last(sizeof(Figures)))) : std::nullopt;
}

void put_in_sound(Bytes& opus, std::uint8_t extension, const Figures& figures) {
  if (opus.empty()) return;
  if (figures_of_sound(opus, kAgeExtension)) {
    opus.resize(opus.size() - 1 - sizeof(Figures));
  } else {
    opus[0] |= kOpusCode;
    opus.insert(opus.begin() + 1, kPaddedOpus.begin(), kPaddedOpus.end());
  }
  opus.push_back(extension);
  std::ranges::copy(figures, std::back_inserter(opus));
}

}  // namespace

void mark_picture(Bytes& av1, Instant captured, const Made& made) {
  if (av1.empty() || captured - made.earliest <= kUnmarkedAge) return;
  std::array<std::uint8_t, kPaddingObu.size() + sizeof(Figures) + 1> obu{};
  std::ranges::copy(write_figures(captured, made), std::ranges::copy(kPaddingObu, obu.begin()).out);
  obu.back() = kTrailingBit;
  av1.insert(av1.begin() + static_cast<std::ptrdiff_t>(place_of_mark(av1)), obu.begin(), obu.end());
}

void mark_sound(Bytes& opus, Instant captured, const Made& made) {
  if (captured - made.earliest > kUnmarkedAge)
    put_in_sound(opus, kAgeExtension, write_figures(captured, made));
}

Age age_of_picture(ByteView av1) {
  const ByteView obu = av1.subspan(place_of_mark(av1));
  constexpr std::size_t kLast = kPaddingObu.size() + sizeof(Figures);
  const bool is_marked = obu.size() > kLast && obu[kLast] == kTrailingBit &&
                         std::ranges::equal(obu.first(kPaddingObu.size()), kPaddingObu);
  return is_marked ? read_age(figures_at(obu.subspan(kPaddingObu.size()))) : Age{};
}

Age age_of_sound(ByteView opus) {
  return read_age(figures_of_sound(opus, kAgeExtension).value_or(Figures{}));
}

void seal_sound(Bytes& opus, Take take) {
  take == Take::kOffTheRecord ? put_in_sound(opus, kAgeExtension, kOffTheRecord)
                              : put_in_sound(opus, kTakeExtension, std::bit_cast<Figures>(take));
}

Take take_of_sound(ByteView opus) {
  if (figures_of_sound(opus, kAgeExtension) == kOffTheRecord) return Take::kOffTheRecord;
  return std::bit_cast<Take>(figures_of_sound(opus, kTakeExtension).value_or(Figures{}));
}

}  // namespace holdfast::inline core
