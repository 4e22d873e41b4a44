#include "media/av1/dense/residue.h"

#include <bit>
#include <cmath>
#include <numbers>

namespace holdfast::inline media {
namespace {

// In eighths of a shade, from section 7.12.2 of the AV1 specification.
constexpr std::array kFirstSteps{61,  64,  67,  70,  74,  77,  80,  83,  87,  93,  99,   105,
                                 111, 117, 123, 131, 140, 148, 156, 166, 177, 187, 199,  211,
                                 223, 237, 250, 265, 280, 296, 313, 330, 349, 369, 389,  411,
                                 435, 461, 489, 522, 559, 602, 654, 717, 796, 896, 1058, 1336};
constexpr std::array kSteps{71,  75,  79,  83,  87,   91,   95,   99,   104,  112,  120,  128,
                            136, 144, 152, 164, 176,  188,  200,  215,  231,  247,  265,  285,
                            305, 329, 353, 380, 408,  440,  474,  510,  550,  593,  639,  689,
                            743, 801, 864, 933, 1007, 1087, 1173, 1267, 1369, 1479, 1628, 1828};

// In steps: what is less is dropped, and what is that far past a level is rounded up.
constexpr float kDeadZone = 0.62F;
constexpr float kRoundsUpFrom = 0.58F;
// A block's end and its like.
constexpr double kLeastBits = 8;

// The DCT, scaled so that it keeps squared errors.
template <int kSide>
struct Waves {
  Waves() {
    for (int wave = 0; wave < kSide; ++wave) {
      for (int at = 0; at < kSide; ++at) {
        by_wave[wave][at] = by_place[at][wave] =
            static_cast<float>(std::sqrt((wave == 0 ? 1.0 : 2.0) / kSide) *
                               std::cos(std::numbers::pi * (at + 0.5) * wave / kSide));
      }
    }
  }

  std::array<std::array<float, kSide>, kSide> by_wave{};
  std::array<std::array<float, kSide>, kSide> by_place{};
};

std::int16_t level_of(float value, double step) {
  const auto size = static_cast<int>((std::abs(value) / step) + 1 - kRoundsUpFrom);
  return static_cast<std::int16_t>(value < 0 ? -size : size);
}

double bits_of(int level) {
  return 2.0 * static_cast<int>(std::bit_width(static_cast<unsigned>(std::abs(level))));
}

Residue if_worthwhile(Residue residue, const Grain& grain) {
  return residue.gain > grain.price() * residue.bits ? std::move(residue) : Residue{};
}

// Only the first `kBand` waves each way are looked at.
template <int kSide, int kBand>
Residue by_waves(const std::uint8_t* wants, const std::uint8_t* has, const Grain& grain) {
  static const Waves<kSide> waves;
  std::array<std::array<float, kSide>, kBand> down{};
  for (int y = 0; y < kSide; ++y) {
    std::array<float, kSide> row{};
    for (int x = 0; x < kSide; ++x)
      row[x] = static_cast<float>(wants[(y * kSide) + x] - has[(y * kSide) + x]);
    for (int wave = 0; wave < kBand; ++wave) {
      for (int x = 0; x < kSide; ++x) down[wave][x] += waves.by_place[y][wave] * row[x];
    }
  }
  Residue residue{.levels = std::vector<std::int16_t>(std::size_t{kSide} * kSide), .bits = kLeastBits};
  for (int v = 0; v < kBand; ++v) {
    std::array<float, kBand> values{};
    for (int x = 0; x < kSide; ++x) {
      for (int u = 0; u < kBand; ++u) values[u] += down[v][x] * waves.by_place[x][u];
    }
    for (int u = 0; u < kBand; ++u) {
      // A lone short wave costs all the zeros before it.
      if (std::abs(values[u]) < grain.coarseness * (kDeadZone + (0.012 * (u + v)))) continue;
      const double step = u + v == 0 ? grain.first_step : grain.step;
      const std::int16_t level = residue.levels[(v * kSide) + u] = level_of(values[u], step);
      if (level == 0) continue;
      const double made = level * step;
      residue.gain += made * ((2 * values[u]) - made);
      residue.bits += 4 + bits_of(level);
      if (u == 0) residue.rim.bottom += made * waves.by_wave[v].back() * waves.by_wave[0][0];
      if (v == 0) residue.rim.right += made * waves.by_wave[u].back() * waves.by_wave[0][0];
    }
  }
  return if_worthwhile(std::move(residue), grain);
}

}  // namespace

unsigned index_of_quantizer(int quantizer) {
  return quantizer < 62 ? 4 * quantizer : quantizer == 62 ? 249 : 255;
}

double step_of_quantizer(int quantizer) {
  return kSteps.at(quantizer - kFinestQuantizer) / 8.0;
}

int quantizer_of_step(double step) {
  return kFinestQuantizer +
         static_cast<int>(std::upper_bound(kSteps.begin() + 1, kSteps.end(), step * 8) - kSteps.begin()) - 1;
}

Grain::Grain(int frames_quantizer, double wanted_step)
    : first_step(kFirstSteps.at(frames_quantizer - kFinestQuantizer) / 8.0),
      step(step_of_quantizer(frames_quantizer)),
      coarseness(std::max(step, wanted_step)) {}

double Grain::price() const {
  return 0.06 * coarseness * coarseness;
}

Rim rim_of(ByteView pixels, int side) {
  Rim rim;
  for (int at = 0; at < side; ++at) {
    rim.bottom += pixels[((side - 1) * side) + at];
    rim.right += pixels[(at * side) + side - 1];
  }
  return {rim.bottom / side, rim.right / side};
}

Residue residue_by_pixels(ByteView wants, ByteView has, int plane, const Grain& grain) {
  const int side = cell_side(plane);
  const auto least = static_cast<int>(std::ceil(kDeadZone * grain.coarseness));
  Residue residue{.levels = std::vector<std::int16_t>(wants.size()), .bits = kLeastBits};
  for (int at = 0; at < side * side; ++at) {
    const int value = wants[at] - has[at];
    if (std::abs(value) < least) continue;
    const double step = at == 0 ? grain.first_step : grain.step;
    const std::int16_t level = residue.levels[at] = level_of(static_cast<float>(value), step);
    const double made = level * step;
    residue.gain += made * ((2 * value) - made);
    residue.bits += 3 + bits_of(level);
    if (at >= (side - 1) * side) residue.rim.bottom += made / side;
    if (at % side == side - 1) residue.rim.right += made / side;
  }
  residue.bits += 0.04 * side * side;  // the zeros
  return if_worthwhile(std::move(residue), grain);
}

Residue residue_by_waves(ByteView wants, ByteView has, int plane, const Grain& grain) {
  if (Difference(wants, has).squares < grain.price() * 2 * kLeastBits) return {};
  // At a coarse grain a photograph has no short waves left.
  const bool is_coarse = grain.coarseness > 48;
  constexpr int kLuma = cell_side(0);
  constexpr int kChroma = cell_side(1);
  const auto find = plane > 0   ? by_waves<kChroma, kChroma>
                    : is_coarse ? by_waves<kLuma, kLuma / 2>
                                : by_waves<kLuma, kLuma>;
  return find(wants.data(), has.data(), grain);
}

}  // namespace holdfast::inline media
