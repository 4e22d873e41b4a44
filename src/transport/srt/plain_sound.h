#pragma once

#include <array>
#include <cstdint>
#include <optional>

namespace holdfast::inline transport {

// G.711 or linear sound, for which MPEG-TS has no type. An ingest host tells an encoder of it by a private
// one, and by four bytes in the stream's registration descriptor.
struct PlainSound {
  enum class Coding : std::uint8_t { kALaw, kMuLaw, kUnsigned8, kSigned16 };
  using Tag = std::array<std::uint8_t, 4>;

  static constexpr std::uint8_t kStreamType = 0xc4;
  static constexpr std::array kRates{5512, 11'025, 22'050, 44'100, 8000};

  Coding coding{};
  std::uint8_t rate_index = 0;
  bool is_stereo = false;

  [[nodiscard]] Tag tag() const { return {'H', static_cast<std::uint8_t>(coding), rate_index, is_stereo}; }
  static std::optional<PlainSound> of(const Tag& tag) {
    const Coding coding{tag[1]};
    if (tag[0] != 'H' || coding > Coding::kSigned16 || tag[2] >= kRates.size() || tag[3] > 1)
      return std::nullopt;
    return PlainSound{coding, tag[2], tag[3] == 1};
  }
};

}  // namespace holdfast::inline transport
